#pragma once

#include <string>
#include <utility>

namespace sbx::checkpoint {

class Kept;

/// While one lives, the solver on this thread works on test states. What it keeps, appends or
/// erases is then ignored, in whichever run.
class TestSteps {
 public:
  /// `own` is of the run under test, and null if that has no store.
  explicit TestSteps(const Kept* own) : own_(own), outer_(std::exchange(current_, this)) {}
  TestSteps(const TestSteps&) = delete;
  TestSteps& operator=(const TestSteps&) = delete;
  ~TestSteps() { current_ = outer_; }

  /// Null during real work.
  static TestSteps* under_way() { return current_; }

  [[nodiscard]] bool tests(const Kept& kept) const { return &kept == own_; }
  /// A series that gave a step zeros in place of a frame, if any did.
  [[nodiscard]] const std::string& blank_series() const { return blank_series_; }
  void note_blank_series(const std::string& name) { blank_series_ = name; }

 private:
  static inline thread_local TestSteps* current_ = nullptr;

  const Kept* own_;
  TestSteps* outer_;
  std::string blank_series_;
};

}  // namespace sbx::checkpoint
