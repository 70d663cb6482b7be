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
  FieldErrors(const Subject& subject, const std::vector<FieldBound>& rounded);

  /// Those fields, with their errors over their present sizes.
  [[nodiscard]] std::vector<FieldBound> now(std::vector<FieldBound> rounded) const;

 private:
  struct Size {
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

/// Whether step `n` writes that field anew, and so leaves none of its error. Collective.
bool is_overwritten(Trial& trial, const std::string& name, std::int64_t n);

}  // namespace sbx::run
