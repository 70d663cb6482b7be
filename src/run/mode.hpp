// Whether the coming step may lose bits, and if not, why.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "record/findings.hpp"
#include "record/record.hpp"

namespace sbx::run {

/// Whether sbx may take test steps.
enum class Tests : std::uint8_t { no_solver, forgone, allowed };

/// It is worked out from what every rank knows alike.
class Mode {
 public:
  enum class Kind : std::uint8_t {
    lossy,
    // Exact for now:
    undecided,
    put_off,
    start_up,
    round_off,
    undeclared_after_loss,  ///< The earlier steps still need their prices and their verdict.
    // Exact until the run ends:
    asked_for,
    untested,
    failed_check,
    second_pass,
    undeclared,
  };

  /// `may_lose` is what the options say. It `lacks_inputs` if it has a body and has declared none.
  /// `second_pass_cause` is why the last pass was given up, if one was.
  Mode(Tests tests, bool may_lose, bool lacks_inputs, const Totals& totals,
       const std::optional<Findings>& findings, std::int64_t steps_done,
       const std::string& second_pass_cause);

  [[nodiscard]] Kind kind() const { return kind_; }
  [[nodiscard]] bool lossy() const { return kind_ == Kind::lossy; }
  [[nodiscard]] bool exact_for_good() const { return kind_ >= Kind::asked_for; }
  /// What was found and what to do about it. A run that is lossy, or soon will be, has none.
  [[nodiscard]] const std::string& why_exact() const { return why_exact_; }

 private:
  Kind kind_ = Kind::lossy;
  std::string why_exact_;
};

}  // namespace sbx::run
