// Where a step's time goes. `python3 -m bench.roofline` sets each stage against its floor.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <vector>

namespace sbx::base {

enum class Stage : std::uint8_t {
  other,   ///< Outside every scope: between steps, sbx's books and saves and the client's output.
  solver,  ///< What no other stage claims of the client's step.
  z_forward,
  cosines,
  encode,
  decode,
  project,
  couple,
  corners,
  own_share,
  z_back,
  update,
  transport,
  wait,
  sum_wait,
};
inline constexpr std::array kStageNames{"other",  "solver",  "z_forward", "cosines", "encode",
                                        "decode", "project", "couple",    "corners", "own_share",
                                        "z_back", "update",  "transport", "wait",    "sum_wait"};

/// While it lives, this thread's time counts for `stage`, and not for the scope around it.
/// It costs a branch, or two readings of the clock (80 ns) while a `StageClock` lives.
class Timed {
 public:
  explicit Timed(Stage stage) : on_(clocks.load(std::memory_order_relaxed) > 0) {
    if (on_) outer_ = enter(stage);
  }
  Timed(const Timed&) = delete;
  Timed& operator=(const Timed&) = delete;
  ~Timed() {
    if (on_) enter(outer_);
  }

  /// Ends the scope, and leaves its time to the one around it. For a poll that found nothing.
  void dismiss();

 private:
  friend class StageClock;
  friend class StageListener;
  /// Returns the stage that ends.
  static Stage enter(Stage stage);

  static inline std::atomic<int> clocks = 0;
  bool on_;
  Stage outer_ = Stage::other;
};

/// Is told of each stretch of its thread's time, as that ends.
class StageListener {
 public:
  using Time = std::chrono::steady_clock::time_point;

  StageListener();
  StageListener(const StageListener&) = delete;
  StageListener& operator=(const StageListener&) = delete;
  virtual ~StageListener();

  virtual void note(Stage stage, Time from, Time to) = 0;

 private:
  std::vector<StageListener*>* peers_;
};

/// Scopes are timed only while one of these lives, or a listener.
class StageClock {
 public:
  StageClock();
  StageClock(const StageClock&) = delete;
  StageClock& operator=(const StageClock&) = delete;
  ~StageClock();

  /// This thread's seconds in each stage since the last call.
  static std::array<double, kStageNames.size()> take();
};

}  // namespace sbx::base
