// What restarts have added to the fields whose own bound goes by their size. Such an error stays
// while the field shrinks, as a sum does whose terms cancel.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "record/request.hpp"
#include "record/state.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

bool goes_by_size(const FieldBound& field);

/// Every call is collective.
class FieldErrors {
 public:
  /// Right after a restore, whose fields are those that restarts have `rounded`.
  FieldErrors(const Subject& subject, const std::vector<FieldBound>& rounded,
              std::int64_t steps_done);

  /// Those fields, with their errors over their present sizes.
  [[nodiscard]] std::vector<FieldBound> now(std::vector<FieldBound> rounded) const;
  /// The steps may have damped a field's error or replaced it, as in a running mean or a snapshot.
  /// This finds by how much, in the last `most_steps` that it has not yet taken, and stops once
  /// only the share `enough` is left.
  void follow(Trial& trial, const Identity& identity, const std::string& name,
              std::int64_t steps_done, std::int64_t most_steps, double enough);

 private:
  struct Size {
    std::int64_t followed_steps = 0;
    double share_left = 1;  ///< Of the error, after those.
    double norm = 0;
    std::optional<checkpoint::ScratchCopy> values{};  ///< In its place, under `Norm::relative`.
  };

  [[nodiscard]] double norm_of(const FieldBound& field) const;
  [[nodiscard]] double most_shrinkage(const std::string& name,
                                      const checkpoint::ScratchCopy& restored) const;

  const comm::Communicator* comm_;
  State* state_;
  std::map<std::string, Size> restored_;
};

}  // namespace sbx::run
