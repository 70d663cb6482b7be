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

  /// Whether a read of the result `name` must give zeros. What a run has stored depends on how far
  /// it has come, and a test must not. So a test reads only what is `settled`.
  static bool blanks(const std::string& name, const Kept& kept, bool settled) {
    if (current_ == nullptr || (settled && &kept != current_->own_)) return false;
    current_->blanked_ = name;
    return true;
  }
  /// The last result of which a step was given zeros, if any.
  [[nodiscard]] const std::string& blanked() const { return blanked_; }

 private:
  static inline thread_local TestSteps* current_ = nullptr;

  const Kept* own_;
  TestSteps* outer_;
  std::string blanked_;
};

}  // namespace sbx::checkpoint
