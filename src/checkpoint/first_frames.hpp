// Which frames were appended before a pass's first step. A second pass keeps just those, whatever
// steps the program has filed them under.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "store/format/records.hpp"

namespace sbx::checkpoint {

class FirstFrames {
 public:
  /// One that this pass has erased or replaced. No index lists it, but its part stays.
  struct Hidden {
    std::string series;
    std::int64_t step = 0;
    SeriesIndex::Frame place;
    static auto fields(auto& s) { return std::tie(s.series, s.step, s.place.set, s.place.number); }
  };

  void note(const std::string& series, std::int64_t step, bool is_first) {
    const Frame frame{series, step};
    std::erase(exceptions_, frame);
    if (is_first != (step == 0)) exceptions_.push_back(frame);
  }

  /// In rising order. The series need not have them.
  [[nodiscard]] std::vector<std::int64_t> of(const std::string& series) const {
    std::vector<std::int64_t> steps{0};
    for (const Frame& frame : exceptions_) {
      if (frame.series != series) continue;
      frame.step == 0 ? void(std::erase(steps, 0)) : steps.push_back(frame.step);
    }
    std::ranges::sort(steps);
    return steps;
  }

  void hide(Hidden frame) {
    std::erase_if(hidden_, [&](const Hidden& old) {
      return old.series == frame.series && old.step == frame.step;
    });
    hidden_.push_back(std::move(frame));
  }
  [[nodiscard]] bool needs(const SetId& part) const {
    return std::ranges::any_of(hidden_, [&](const Hidden& one) { return one.place.set == part; });
  }
  std::vector<Hidden> take_hidden() { return std::exchange(hidden_, {}); }

  static auto fields(auto& s) { return std::tie(s.exceptions_, s.hidden_, s.arrays_); }

 private:
  struct Frame {
    std::string series;
    std::int64_t step = 0;
    bool operator==(const Frame&) const = default;
    static auto fields(auto& s) { return std::tie(s.series, s.step); }
  };

  std::vector<Frame> exceptions_;  ///< To the rule that they are those of step 0.
  std::vector<Hidden> hidden_;
  std::vector<std::string> arrays_;  ///< No longer used.
};

}  // namespace sbx::checkpoint
