#include "seating/speed_test.hpp"

#include <algorithm>
#include <cmath>

#include "base/stopwatch.hpp"
#include "seating/fit.hpp"
#include "spectral/lines/cosines.hpp"

namespace sbx::seating {
namespace {

constexpr std::size_t kRounds = 4;
/// A lossy step of the wave model takes so many times this test's work, for each cell.
constexpr double kStepOverTest = 10;
/// Machines differ less in the rest of a step than in these stages, by about this power.
constexpr double kPowerInStep = 0.75;

class Work {
 public:
  Work() { cosines_.round(1); }

  /// Returns the cells a second.
  double run_until(const base::Stopwatch& watch, double end_s) {
    const double start_s = watch.seconds();
    double cells = 0;
    for (; cells == 0 || watch.seconds() < end_s; cells += kLength * kBundles * kLines) take_tile();
    return cells / (watch.seconds() - start_s);
  }

 private:
  using Array = std::vector<spectral::Lanes<float>>;
  static constexpr std::int64_t kLines = spectral::kBundleLines<float>;
  static constexpr std::int64_t kLength = 64;
  static constexpr std::int64_t kBundles = 32;
  static constexpr std::int64_t kTiles = 48;

  void take_tile() {
    const std::int64_t first = tile_++ % kTiles * kLength * kBundles;
    const spectral::Sheet<float> lines{&now_[first].line[0], kLines, kLength * kLines, kBundles};
    cosines_.forward(lines);
    cosines_.backward(lines);
    for (auto at = first; at < first + kLength * kBundles; ++at) {
      for (int i = 0; i < kLines; ++i)
        before_[at].line[i] = weights_[at].line[i] * now_[at].line[i] - before_[at].line[i];
    }
  }

  spectral::Cosines<float> cosines_{kLength};
  Array now_ = Array(kTiles * kLength * kBundles);
  Array before_ = now_;
  Array weights_ = now_;
  std::int64_t tile_ = 0;
};

}  // namespace

std::vector<double> test_speeds(const comm::Communicator& comm,
                                std::span<const int> machine_of_rank, double seconds) {
  Work work;
  std::vector<double> rates(kRounds * (std::ranges::max(machine_of_rank) + 1));
  const auto own = std::span(rates).subspan(kRounds * machine_of_rank[comm.rank()], kRounds);
  const double round_s = seconds / (kRounds + 1);
  comm.barrier();
  // Ranks that share a core do not begin and end together, so both ends are left out.
  const base::Stopwatch watch;
  work.run_until(watch, round_s / 2);
  for (double& rate : own) rate = work.run_until(watch, watch.seconds() + round_s);
  work.run_until(watch, watch.seconds() + round_s / 2);
  comm.start_all_reduce(std::span(rates), MPI_SUM).wait();
  for (double& rate : rates) rate = kStepOverTest / rate;
  std::vector<double> cell_s = lasting_values(rates, kRounds);
  const double usual_s = median(cell_s);
  for (double& own_s : cell_s) own_s = usual_s * std::pow(own_s / usual_s, kPowerInStep);
  return cell_s;
}

std::vector<double> lasting_values(std::span<const double> values, std::size_t rounds) {
  const auto count = static_cast<double>(rounds);
  std::vector<double> logs(values.size() / rounds);
  for (std::size_t at = 0; at < values.size(); ++at)
    logs[at / rounds] += std::log(values[at]) / count;
  const double usual = median(logs);
  double by_chance = 0;
  for (std::size_t at = 0; at < values.size(); ++at)
    by_chance += std::pow(std::log(values[at]) - logs[at / rounds], 2) / (count * (count - 1));
  double in_all = 0;
  for (const double own : logs) in_all += std::pow(own - usual, 2);
  const double trust = in_all > by_chance ? 1 - by_chance / in_all : 0;
  for (double& own : logs) own = std::exp(usual + trust * (own - usual));
  return logs;
}

}  // namespace sbx::seating
