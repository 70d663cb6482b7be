#include "preload/engine.hpp"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.hpp"
#include "base/clients_exchange.hpp"
#include "exchange/layout/chunks.hpp"
#include "exchange/takeover/shapes.hpp"
#include "preload/step.hpp"
#include "preload/summary.hpp"

namespace sbx::preload {
namespace {

constexpr std::size_t kMostLayouts = 16;
// An exchanger keeps an account of each plan that it has made, so it is replaced after so many.
constexpr std::size_t kMostPlans = 256;
// Transform coding leaves bell-shaped errors, whose largest is about this many times their rms.
constexpr double kPeakOverRms = 6;
// The measured rms scatters around the one asked for, by under 1% in a call of 4,000 values.
constexpr double kAimOverBound = 0.9;

/// One rank's vote, and then the sum of all. Sums of whole numbers below 2^53 are exact.
struct Vote {
  enum : std::size_t { refusals, singles, doubles, values, squares, key, size = key + 4 };
  std::array<double, size> sums{};
};

Options options_of(const Settings& settings, int ranks, std::int64_t call_bytes) {
  Options options{.compress = settings.compress, .memory_bytes = settings.memory_bytes};
  if (!options.memory_bytes && call_bytes > 0) options.memory_bytes = 2 * call_bytes + (1 << 20);
  // The chooser judges by the whole step's time, so those of FFTW's many pairs mislead each other.
  if (ranks == 2 && settings.lossy()) options.compress = Compress::always;
  if (settings.absolute_error > 0) options.block_bound = settings.absolute_error;
  return options;
}

Vote vote_on(const Call& call, const std::optional<Description>& description, int rank,
             bool measure) {
  Vote vote;
  auto& sums = vote.sums;
  int main_thread = 0;
  MPI_Is_thread_main(&main_thread);
  if (!description || main_thread == 0 || yields_to_runs()) {
    sums[Vote::refusals] = 1;
    return vote;
  }
  const bool single = description->real_bytes == sizeof(float);
  if (description->real_bytes != 0) sums[single ? Vote::singles : Vote::doubles] = 1;
  for (const auto& block : description->layout.send) {
    sums[Vote::values] += static_cast<double>(volume(block.extent));
    if (!measure) continue;
    sums[Vote::squares] += exchange::sum_of_squares(static_cast<const std::byte*>(call.send.buffer),
                                                    block, description->real_bytes);
  }
  for (std::size_t part = Vote::key; part < Vote::size; ++part) {
    sums[part] = static_cast<double>(
        exchange::digest(description->layout, (rank * Vote::size + part) * 2 + (single ? 1 : 0)) >>
        36U);
  }
  return vote;
}

}  // namespace

Engine::Engine(MPI_Comm comm, const Settings& settings, std::int64_t call_bytes)
    : settings_(settings), comm_(comm), options_(options_of(settings, size_of(comm), call_bytes)) {
  renew_exchanger();
}

void Engine::renew_exchanger() {
  if (exchanger_) exchanger_->finish();
  known_.clear();
  exchanger_.reset();
  exchanger_ = std::make_unique<exchange::Exchanger>(comm_.get(), options_);
  exchanger_->hold_to_noise();
  exchanger_->begin(exchangers_made_++, 0);
}

bool Engine::exchange(const Call& call) {
  const ClientsExchange repeatable(this);
  const base::DefaultArithmetic arithmetic;
  const auto description = describe(call, settings_.bytes_hold);
  auto [sums] = vote_on(call, description, comm_.rank(), settings_.relative_error > 0);
  comm_.start_all_reduce(std::span<double>(sums), MPI_SUM).wait();
  const bool single = sums[Vote::singles] > 0;
  if (sums[Vote::refusals] > 0 || single == (sums[Vote::doubles] > 0)) return false;

  if (exchanger_->plans() == kMostPlans) renew_exchanger();
  Key key;
  std::copy(sums.begin() + Vote::key, sums.end(), key.begin());
  auto& [unused, calls, plan] = recall(key);
  // Arguments that never repeat, such as those of migrating particles, get no plan.
  if (++calls == 2) {
    if (auto layout = exchange::with_common_shapes(comm_, description->layout, settings_.planes)) {
      if (single) plan = exchanger_->plan<float>(*layout);
      if (!single) plan = exchanger_->plan<double>(*layout);
    }
  }
  if (std::holds_alternative<std::monostate>(plan)) return false;

  const double noise = noise_rms(sums[Vote::squares] / sums[Vote::values]);
  if (single) run(std::get<Plan<float>>(plan), call, *description, noise);
  if (!single) run(std::get<Plan<double>>(plan), call, *description, noise);
  return true;
}

template <class T>
void Engine::run(Plan<T>& plan, const Call& call, const Description& description,
                 double noise_rms) {
  const std::size_t number = exchange::Exchanger::number(plan);
  const std::size_t groups = exchanger_->census(number).lossy_shares.size();
  exchanger_->set_noise({number, 0}, std::vector<codec::Noise>(groups, {noise_rms}));
  if (noise_rms > 0) note_noise();
  exchanger_->begin_step();
  auto* to = static_cast<T*>(const_cast<void*>(call.receive.buffer));
  plan.exchange(std::span(static_cast<const T*>(call.send.buffer), description.from_size),
                std::span(to, description.to_size));
  exchanger_->end_step();
  exchanger_->adapt();
  const auto traffic = exchanger_->take_traffic();
  add(Count::bytes_raw, traffic.bytes_raw);
  add(Count::bytes_sent, traffic.bytes_sent);
}

Engine::Known& Engine::recall(const Key& key) {
  const auto found = std::ranges::find(known_, key, &Known::key);
  if (found != known_.end()) {
    known_.splice(known_.begin(), known_, found);
  } else {
    if (known_.size() == kMostLayouts) known_.pop_back();
    known_.emplace_front().key = key;
  }
  return known_.front();
}

double Engine::noise_rms(double mean_square) const {
  const double absolute = settings_.absolute_error / kPeakOverRms;
  if (settings_.relative_error == 0) return absolute;
  if (!std::isfinite(mean_square)) return 0;
  const double relative = kAimOverBound * settings_.relative_error * std::sqrt(mean_square);
  return absolute > 0 ? std::min(absolute, relative) : relative;
}

}  // namespace sbx::preload
