#include "run/mode.hpp"

#include <fmt/format.h>

#include <cmath>

namespace sbx::run {
namespace {

constexpr const char* kLacksInputs =
    "the program works between the steps, and could change what they read. To be lossy within the "
    "tolerance, call input for each array that the step reads, or no_inputs if there is none";

std::string why_no_room(const budget::Ledger& ledger, double round_off_gain) {
  constexpr double kNotableGain = 16;
  const auto steps = ledger.terms().steps;
  const double round_off = std::sqrt(ledger.rounding() * static_cast<double>(steps));
  if (ledger.bias_over_run() > round_off) {
    return fmt::format(
        "the field is too smooth for edge modes, whose cut could move it by {:.1g} over {} steps. "
        "Use a coarser grid, or take any constant background out of the arrays",
        ledger.bias_over_run(), steps);
  }
  return fmt::format(
      "round-off alone would part two runs by {:.1g} over {} steps, once either had lost a bit. {}",
      round_off, steps,
      round_off_gain > kNotableGain
          ? "It grows in this solver, as under a singular stiffness matrix. Use double"
          : "Raise the tolerance, use double, or take any constant background out of the arrays");
}

}  // namespace

Mode::Mode(Tests tests, bool may_lose, bool lacks_inputs, const Totals& totals,
           const std::optional<Findings>& findings, std::int64_t steps_done,
           const std::string& second_pass_cause) {
  const budget::Ledger& ledger = totals.ledger;
  const auto exact = [this](Kind kind, std::string why) {
    kind_ = kind;
    why_exact_ = std::move(why);
  };
  const bool no_tolerance = ledger.terms().tolerance == 0;
  if (tests == Tests::forgone) {
    exact(Kind::untested, "the program has asked for no test steps");
  } else if (!may_lose || (no_tolerance && totals.steps_given_up == 0)) {
    exact(Kind::asked_for, "that was asked for");
  } else if (findings && !findings->why_exact.empty()) {
    exact(Kind::failed_check, findings->why_exact);
  } else if (no_tolerance) {
    exact(Kind::second_pass, "this pass replaces one in which " + second_pass_cause);
  } else if (tests == Tests::no_solver) {
    exact(Kind::undecided, "sbx has had no solver to check");
  } else if (lacks_inputs && ledger.spent() == 0) {
    exact(Kind::undeclared, kLacksInputs);
  } else if (lacks_inputs) {
    exact(Kind::undeclared_after_loss,
          fmt::format("{}. Until then each step is also tested, which is slow, since the stored "
                      "ones were lossy",
                      kLacksInputs));
  } else if (!findings) {
    exact(Kind::put_off,
          "compression would not save the time that its checks take, on this link and in the steps "
          "that are left. Set compress to always to have it anyway");
  } else if (!ledger.round_off_fits_tolerance()) {
    exact(Kind::round_off, why_no_room(ledger, findings->round_off_law.gain));
  } else if (steps_done < findings->first_lossy_step) {
    kind_ = Kind::start_up;
  }
}

}  // namespace sbx::run
