// Where a rank's time goes.
#pragma once

#include "base/stopwatch.hpp"
#include "comm/threads.hpp"
#include "exchange/choice/policy.hpp"
#include "exchange/layout/chunks.hpp"

namespace sbx::exchange {

/// What this rank has done in this step.
struct Meter {
  Observation step;
  double idle_s = 0;  ///< The time in exchanges that was not work.
  double work_s = 0;  ///< Coding, copying and checking chunks, on any route.
};

/// Adds its lifetime to the meter's work.
class Working {
 public:
  Working(Meter& meter, Route route) : meter_(&meter), route_(route) {}
  Working(const Working&) = delete;
  Working& operator=(const Working&) = delete;
  ~Working() {
    if (comm::Threads::is_helper()) return;
    const double seconds = watch_.seconds();
    meter_->work_s += seconds;
    if (route_ == Route::far) meter_->step.work_s += seconds;
  }

 private:
  Meter* meter_;
  Route route_;
  base::Stopwatch watch_;
};

/// Adds the part of its lifetime that was not work to the meter's idle time.
class Waiting {
 public:
  explicit Waiting(Meter& meter) : meter_(&meter), work_before_s_(meter.work_s) {}
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting() {
    if (!comm::Threads::is_helper())
      meter_->idle_s += watch_.seconds() - (meter_->work_s - work_before_s_);
  }

 private:
  Meter* meter_;
  double work_before_s_;
  base::Stopwatch watch_;
};

}  // namespace sbx::exchange
