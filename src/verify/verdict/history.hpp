// Where and at what price the starts of a pass have let errors in. A start's findings know only its
// own, and the final tests must have them all. See journal/the-whole-history.md.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "record/record.hpp"
#include "verify/seams.hpp"

namespace sbx::run {

class ErrorHistory {
 public:
  /// Takes what the ledger has gained since the last call to have entered under these `findings`,
  /// and on the boxes that were last noted. A new pass forgets all earlier errors.
  void count(const Totals& totals, const std::optional<Findings>& findings);
  /// For the errors that are counted from now on.
  void note_boxes(std::vector<Seam> seams) { present_seams_ = std::move(seams); }
  void note_prices(const Findings& findings);
  /// The ledger has raised its charges for the errors that were counted.
  void note_charges(const budget::Ledger& ledger);
  /// For a store of a release that kept no history.
  void forget();

  /// Whether noise has entered where that of these `findings` does not, or may have.
  [[nodiscard]] bool has_moved(const Findings& findings, bool has_noise) const;
  /// Whether a restart has rounded an array that a save under these `findings` would not.
  [[nodiscard]] bool has_other_rounding(const Findings& findings) const;
  /// What the errors would cost at the present prices, over what was booked. It is at least 1.
  [[nodiscard]] double undercharge() const;
  [[nodiscard]] double rise() const { return rise_ > 0 ? rise_ : 1; }
  /// Of all the boxes that have had noise.
  [[nodiscard]] const std::vector<Seam>& seams() const { return seams_; }

  [[nodiscard]] bool is_well_formed() const;
  static auto fields(auto& s) {
    return std::tie(s.steps_given_up_, s.on_steps_, s.on_restarts_, s.before_rise_, s.rise_,
                    s.noise_, s.rounded_, s.seams_, s.present_seams_);
  }

 private:
  static constexpr std::uint64_t kNoNoise = 0;
  static constexpr std::uint64_t kSeveralLayouts = 1;
  static constexpr std::int64_t kAnyPass = -1;

  void count_noise(double energy, std::uint64_t layout);

  std::int64_t steps_given_up_ = 0;  ///< Tells one pass from the next.
  /// The ledger's two sums, as far as they have been counted.
  double on_steps_ = 0;
  double on_restarts_ = 0;
  double before_rise_ =
      0;             ///< Those errors' energy, each over the rise that its price allowed for.
  double rise_ = 1;  ///< That of the present prices, or 0 if an earlier release made them.
  double old_reading_ = 0;             ///< Their `Findings::price_reading` then. It is not stored.
  std::uint64_t noise_ = kNoNoise;     ///< Or the `Findings::layout` of all the noise.
  std::vector<std::uint8_t> rounded_;  ///< A flag for each kind of rounding that restarts have had.
  std::vector<Seam> seams_;
  std::vector<Seam> present_seams_;
};

}  // namespace sbx::run
