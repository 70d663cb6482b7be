// Keeps one plan's encoding within its time, by coding fewer chunks and never by loosening a bound.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>

#include "codec/coder.hpp"

namespace sbx::exchange {

class TimeBudget {
 public:
  enum class Kind : std::uint8_t {
    /// The user's limit. Time counts as the clock shows it.
    stated,
    /// What raw would take on the link. Raw cannot win back time lost to a hiccup, so only a pace
    /// that was already as slow in the two exchanges before counts.
    break_even,
  };

  /// Starts an exchange that has `values` to encode.
  void begin(double budget_s, Kind kind, std::int64_t values);
  /// The effort for the next chunk: `wanted`, or else a quicker one at which all remaining chunks
  /// fit the time that is left. Nothing means raw.
  [[nodiscard]] std::optional<codec::Effort> afford(std::optional<codec::Effort> wanted) const;
  void record(std::optional<codec::Effort> effort, std::int64_t values, double seconds);
  /// Whether what has been recorded is past a stated budget.
  [[nodiscard]] bool is_missed() const { return kind_ == Kind::stated && spent_s() > budget_s_; }

 private:
  struct Pace {
    double before_s = 0;  ///< For each value: the better of the last two exchanges, or 0.
    double last_s = 0;    ///< For each value, in the last exchange.
    double seconds = 0;
    std::int64_t values = 0;
  };

  [[nodiscard]] double seconds_per_value(const Pace& pace) const;
  [[nodiscard]] double spent_s() const;

  double budget_s_ = std::numeric_limits<double>::infinity();
  Kind kind_ = Kind::stated;
  std::int64_t values_left_ = 0;
  std::array<Pace, 3> paces_{};  ///< By effort.
};

}  // namespace sbx::exchange
