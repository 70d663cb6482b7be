#include "spectral/fft/star/cap.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/stages.hpp"

namespace sbx::spectral::star {
namespace {

enum Part : std::uint8_t { kOfField, kFieldValues, kOfSent, kSentValues, kParts };

}  // namespace

Cap::Cap(const comm::Communicator& comm, exchange::Exchanger& exchanger, fft::Waits& waits,
         std::vector<Input> inputs)
    : exchanger_(&exchanger),
      waits_(&waits),
      inputs_(std::move(inputs)),
      sum_(comm),
      sums_(kParts * inputs_.size()) {}

bool Cap::set_by_forecast() {
  for (Input& input : inputs_) {
    const auto forecast = exchanger_->forecast_field_rms(input.plan);
    if (!forecast) return false;
    exchanger_->set_field_rms(input.plan, input.rms = *forecast);
    input.mean_square = input.rms * input.rms;
  }
  return is_forecast_ = true;
}

void Cap::add(std::span<const Squares> squares) {
  for (auto sums = sums_.begin(); const Input& input : inputs_) {
    const auto& [of_field, field_values, of_sent, sent_values] = squares[input.number];
    for (const double part : {of_field, field_values, of_sent, sent_values}) *sums++ += part;
  }
}

void Cap::start_sum() {
  has_started_ = true;
  sums_.insert(sums_.end(), riders_.begin(), riders_.end());
  waits_->timed([this] { sum_.start(sums_, sums_.size() - kParts * inputs_.size()); });
}

void Cap::await_sum() {
  waits_->timed([this] {
    const base::Timed timed(base::Stage::sum_wait);
    exchanger_->count_as_wait([this] { sum_.wait(); });
  });
}

double Cap::true_rms(std::size_t place) const {
  const auto sums = std::span(sums_).subspan(place * kParts);
  const double of_field = sums[kOfField] / sums[kFieldValues];
  const double of_sent = sums[kSentValues] > 0 ? sums[kOfSent] / sums[kSentValues] : of_field;
  const double rms = std::sqrt(std::min(of_field, of_sent));
  return std::isnormal(rms) ? rms : 0;
}

void Cap::set_by_sum() {
  await_sum();
  for (std::size_t place = 0; place < inputs_.size(); ++place) {
    Input& input = inputs_[place];
    exchanger_->set_field_rms(input.plan, input.rms = true_rms(place));
    input.mean_square = sums_[place * kParts + kOfField] / sums_[place * kParts + kFieldValues];
  }
}

std::vector<double> Cap::mean_squares() const {
  std::vector<double> all(inputs_.back().number + 1);
  for (const Input& input : inputs_) all[input.number] = input.mean_square;
  return all;
}

bool Cap::end_use() {
  await_sum();
  bool has_held = true;
  for (std::size_t place = 0; const Input& input : inputs_) {
    const double rms = true_rms(place++);
    exchanger_->note_field_rms(input.plan, rms);
    has_held = has_held && input.rms <= rms;
  }
  std::ranges::copy(std::span(sums_).last(riders_.size()), riders_.begin());
  sums_.assign(sums_.size() - riders_.size(), 0);
  has_started_ = false;
  return !std::exchange(is_forecast_, false) || has_held;
}

}  // namespace sbx::spectral::star
