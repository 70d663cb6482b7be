#include "preload/series.hpp"

#include <random>

#include "preload/summary.hpp"

namespace sbx::preload {
namespace {

constexpr int kSamplesACall = 256;
constexpr std::int64_t kCallsBetweenReviews = 2 * kLongestPeriod;

}  // namespace

template <class T>
void Series<T>::exchange(std::span<const T> from, std::span<T> to, double noise_rms) {
  if (places_.empty()) set_period(1);
  finder_.add(sample(from));
  if (++calls_ % kCallsBetweenReviews == 0) review_period();

  auto& exchanger = planner_->exchanger;
  auto& plan = places_[calls_ % std::ssize(places_)];
  const codec::Noise noise{noise_rms};
  exchanger.set_noise({exchanger.number(plan), 0}, {&noise, 1});
  exchanger.begin_step();
  plan.exchange(from, to);
  exchanger.end_step();
  exchanger.adapt();
  const auto usage = exchanger.take_traffic();
  add(Count::bytes_raw, usage.bytes_raw);
  add(Count::bytes_sent, usage.bytes_sent);
}

template <class T>
std::vector<double> Series<T>::sample(std::span<const T> from) const {
  std::vector<double> values;
  std::minstd_rand same_each_call;
  for (int i = 0; i < kSamplesACall && !layout_.send.empty(); ++i) {
    const Block& block = layout_.send[i % layout_.send.size()];
    std::int64_t at = block.offset;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      at += static_cast<std::int64_t>(same_each_call()) % block.extent[axis] * block.stride[axis];
    }
    values.push_back(from[at]);
  }
  return values;
}

template <class T>
void Series<T>::review_period() {
  const auto& comm = planner_->comm;
  Mismatch mismatch = finder_.take_mismatch();
  comm.start_all_reduce(std::span<double>(mismatch), MPI_SUM).wait();
  set_period(choose_period(mismatch, static_cast<int>(places_.size())));
}

template <class T>
void Series<T>::set_period(int period) {
  while (std::ssize(places_) > period) places_.pop_back();
  while (std::ssize(places_) < period) {
    places_.push_back(planner_->exchanger.template plan<T>(layout_));
  }
}

template class Series<float>;
template class Series<double>;

}  // namespace sbx::preload
