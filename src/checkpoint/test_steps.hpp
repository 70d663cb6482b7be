#pragma once

#include <string>
#include <utility>

#include "sbx/error.hpp"

namespace sbx::checkpoint {

class Kept;

/// A test step has read a frame that was erased after its run's end. All ranks throw it together.
struct ErasedInput : Error {
  ErasedInput()
      : Error(Exit::bad_input,
              "the step reads frames that were erased after the end of their run. To take more "
              "steps, start both runs over with new stores") {}
};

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
  /// Whether one of those was a frame that is listed, but has been erased.
  [[nodiscard]] bool met_erased() const { return met_erased_; }
  void note_erased() { met_erased_ = true; }

 private:
  static inline thread_local TestSteps* current_ = nullptr;

  const Kept* own_;
  TestSteps* outer_;
  std::string blanked_;
  bool met_erased_ = false;
};

}  // namespace sbx::checkpoint
