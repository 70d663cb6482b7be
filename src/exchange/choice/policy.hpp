// Chooses the level for `Compress::automatic`. It has no clock and no MPI: every rank feeds it the
// same observations, and so gets the same settings.
//
// A model only nominates a level. A trial then runs it, and the measured step time decides.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>

#include "codec/coder.hpp"

namespace sbx::exchange {

/// With relief, one in this many of the chunks to and from a slow machine goes packed. Its link has
/// time to spare, and its CPUs have none.
constexpr std::int64_t kRelievedOneIn = 3;

/// How chunks go for now.
struct Setting {
  std::optional<codec::Effort> effort = codec::Effort::full;  ///< Nothing means raw.
  bool relief = false;                                        ///< Only with the transform.
  /// The link's time for each byte that a rank sends, which is the break-even pace for encoding.
  double link_s_per_byte = std::numeric_limits<double>::infinity();
};

/// A typical step of one round, on the rank for which each figure is largest.
struct Observation {
  double step_s = 0;
  /// Waiting, on the rank that waited *least*. The others may have waited for it, not for the link.
  double idle_s = 0;
  /// Of the chunks between machines: coding, copying and checking them, both ways.
  double work_s = 0;
  double bytes_raw = 0;
  double bytes_sent = 0;
  /// All other work, which no level changes: the most, and the least on a rank that uses the link.
  double solver_s = 0;
  double least_solver_s = 0;
};

/// Whether a rank whose solver took `solver_s` is one of those that hold the others up.
bool is_slow(double solver_s, const Observation& seen);

class Policy {
 public:
  explicit Policy(double link_s_per_byte);

  /// For the coming round.
  [[nodiscard]] Setting setting() const;

  /// How many rounds go unobserved before the next one that is. Sharing figures takes time too.
  [[nodiscard]] std::int64_t rounds_to_skip() const { return rounds_to_skip_; }

  /// Whether the link should be timed before `observe`.
  [[nodiscard]] bool wants_link_timed(const Observation& seen) const;
  /// Ends the round that ran with `setting`.
  void observe(const Observation& seen, std::optional<double> link_s_per_byte);

 private:
  enum class Choice : std::uint8_t { raw, packed, relieved, transform };
  static constexpr std::array kChoices{Choice::raw, Choice::packed, Choice::relieved,
                                       Choice::transform};

  /// What is known of a choice.
  struct Arm {
    double work_s;  ///< For each raw byte.
    double size;    ///< Bytes sent for each raw byte.
    /// After a lost trial it rests until this round, or until it promises clearly more than then.
    std::int64_t rests_until = 0;
    double failed_promise = 0;
  };
  struct Trial {
    Choice home;
    double home_step_s;
    double promise;  ///< The part of a step that it might have saved.
    std::int64_t began;
  };
  /// What a step asks of the busiest rank, whatever the choice.
  struct Load {
    double bytes_raw = 1;
    double other_work_s = 0;
    bool straggling = false;
  };

  static Arm first_guess(Choice choice);
  Arm& arm(Choice choice) { return arms_[static_cast<std::size_t>(choice)]; }
  [[nodiscard]] bool transforms() const { return choice_ >= Choice::relieved; }
  void learn(const Observation& seen);
  void judge(const Trial& trial, const Observation& seen);
  void nominate(const Observation& seen, bool steady);
  [[nodiscard]] Load load_of(const Observation& seen) const;
  [[nodiscard]] double model_s(Choice choice, const Load& load) const;

  Choice choice_ = Choice::raw;
  double link_s_per_byte_;
  std::array<Arm, kChoices.size()> arms_{};
  std::optional<Trial> trial_;
  std::int64_t round_ = 0;
  std::int64_t rounds_to_skip_ = 0;
  double last_step_s_ = 0;
  std::int64_t timed_round_ = 0;
  double timed_step_s_ = std::numeric_limits<double>::infinity();  ///< The best since then.
};

}  // namespace sbx::exchange
