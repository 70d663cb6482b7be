// Machines, a network and a clock, all driven by one seed.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <string>

#include "disk.hpp"

namespace sbx::checkpoint::simulation {

/// Thrown when a promise is broken. It is no `std::exception`, so the real code cannot swallow it.
struct Violation {
  std::string what;
};

/// Ways in which a disk stops working for good.
enum class Breakdown : std::uint8_t { none, dead, read_only, hung };

struct Volume {
  Disk disk;
  double failure_rate = 0;  ///< Of each system call.
  bool full = false;
  std::size_t most_pieces = SIZE_MAX;  ///< With so many, it is full.
  bool fits_records = false;           ///< Even then.
  bool has_lost_parked = false;        ///< Its first rank cannot take what it has parked off it.
  bool full_of_parked = false;         ///< It has room again once a rank is asked to make some.
  double hung_until_s = 0;
  double delay_s = 0;  ///< Of each job.
  /// Of a piece's file in the archive, if no other is under way. Those that are share the pace.
  double write_s = 0;
  double read_s = 0;
  Breakdown breakdown = Breakdown::none;
  double broke_s = HUGE_VAL;

  std::size_t pieces() const {
    return std::ranges::count_if(disk.file_names(),
                                 [](auto& name) { return name.ends_with(".piece"); });
  }
  void break_down(Breakdown kind, double now_s) {
    breakdown = kind;
    broke_s = now_s;
  }
  bool faulty(double now_s) const {
    return breakdown != Breakdown::none || failure_rate > 0 || full || hung_until_s > now_s ||
           delay_s > 0;
  }
};

class Site {
 public:
  Site(std::uint64_t seed, int machine_count, Bug planted)
      : random(seed), machines(machine_count), bug(planted) {
    for (Volume& machine : machines) machine.disk.bug = bug;
  }

  bool chance(double probability) { return uniform(0, 1) < probability; }
  double uniform(double low, double high) {
    return low + (high - low) * static_cast<double>(random() >> 11) * 0x1p-53;
  }
  int below(std::size_t limit) { return static_cast<int>(random() % limit); }

  double now_s() const { return now_s_; }
  void at(double time_s, std::function<void()> action) {
    agenda_.emplace(std::max(time_s, now_s_), std::move(action));
  }

  /// An action may call this too, and so pause in the middle of its work.
  void run_until(const std::function<bool()>& done) {
    while (!done() && !agenda_.empty()) {
      const auto next = agenda_.extract(agenda_.begin());
      now_s_ = next.key();
      next.mapped()();
    }
  }
  void run_for(double duration_s) {
    const double end_s = now_s_ + duration_s;
    at(end_s, [] {});
    run_until([&] { return now_s_ >= end_s; });
  }

  /// How long a packet is held, since its machine has sent that peer none for half a minute.
  double hold_s(int from, int to) {
    if (cold_path_s == 0 || from == to) return 0;
    auto& [opens_s, closes_s] = paths_[{from, to}];
    if (now_s_ >= closes_s) opens_s = now_s_ + uniform(0, cold_path_s);
    closes_s = std::max(opens_s, now_s_) + 30;
    return std::max(opens_s - now_s_, 0.0);
  }

  /// Adds to the story that is printed with a violation.
  void note(const std::string& text) { story += fmt::format("{:9.3f} {}\n", now_s_, text); }

  std::string story;
  Random random;
  std::deque<Volume> machines;
  Volume shared;  ///< Holds the archive, and `--out` where that is shared.
  Bug bug;

  double loss_rate = 0;
  double late_rate = 0;
  double repeat_rate = 0;
  double cold_path_s = 0;  ///< The most of `hold_s`.
  /// Messages from the machines below this to the others are lost; 0 for none.
  int cut = 0;

 private:
  double now_s_ = 0;
  std::map<std::pair<int, int>, std::pair<double, double>> paths_;
  std::multimap<double, std::function<void()>> agenda_;
};

}  // namespace sbx::checkpoint::simulation
