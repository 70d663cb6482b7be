// Digests of what each rank's own part of a linear step does. Its test steps send nothing. Equal
// bits skip a comparison by real steps, and other bits only ask for that comparison. See
// journal/local-signature.md.
#pragma once

#include <cstdint>

#include "verify/local_steps.hpp"

namespace sbx::run {

std::uint64_t digest_of_own_boxes(State& state);
/// Of the ranks' boxes, whichever rank has which. They trade boxes when a machine is lost.
/// Collective.
std::uint64_t digest_of_boxes(const Subject& subject);

/// Every call is collective. A digest is 0 if it says nothing, as when an answer was not finite.
class LocalSigner {
 public:
  /// The identity has the recipe of a linear step, which has so many `exchanges`.
  LocalSigner(Trial& trial, const Identity& identity, std::int64_t exchanges);
  LocalSigner(const LocalSigner&) = delete;
  LocalSigner& operator=(const LocalSigner&) = delete;

  /// Whether a state at rest sends only zeros. Ask it first: a step that also exchanges its medium
  /// or indices may not bear the zeros and the noise that `step` delivers.
  bool exchanges_only_the_state();

  /// See `LocalSignature`.
  std::uint64_t step();
  std::uint64_t problem();
  std::uint64_t linearity();
  double energy();

 private:
  /// What an exchange delivers.
  enum class Reply : std::uint8_t { echo, zeros, noise };

  /// From a probe of this `amplitude`, or from rest if noise of that size is the reply. The sources
  /// of an `advance` get `sources` times their units. Returns whether this rank sent only zeros.
  bool take(double amplitude, Reply reply, double sources = 0);
  void add(std::uint64_t bits);
  /// Of all that was added since the last call.
  std::uint64_t total();

  Trial* trial_;
  const Identity* identity_;
  const Recipe* recipe_;
  std::int64_t exchanges_;
  Findings findings_;
  LocalSteps steps_;
  std::uint64_t digest_ = 0;
  bool is_void_ = false;
};

}  // namespace sbx::run
