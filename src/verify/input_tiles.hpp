// Sums for each tile of a large input. A form's few sums would hide a change that is small against
// the norm of the whole. Each rank holds an equal run of the tiles, and a store keeps them once.
// See journal/changes-at-any-size.md. Every call is collective.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "verify/input_forms.hpp"
#include "verify/portions.hpp"
#include "verify/present_inputs.hpp"

namespace sbx::run {

/// Whether a form of that column is too coarse by itself. Not collective.
bool needs_tiles(const InputColumn& column, const InputForm& form);

class InputTiles {
 public:
  struct Change {
    InputChange::Kind kind = InputChange::kNone;
    bool is_local = false;  ///< Nearly all tiles agree.
  };

  InputTiles(const comm::Communicator& comm, const InputPart& values, const InputOrder& order);

  /// See `TiledInput::values`. Not collective.
  [[nodiscard]] std::uint64_t digest() const { return digest_; }
  void keep(checkpoint::Checkpointer& checkpointer, const TiledInput& as) const;
  /// As if those of the store were known to be in the same order.
  [[nodiscard]] Change change_since(checkpoint::Checkpointer& checkpointer,
                                    const TiledInput& stored, bool may_be_floats) const;

 private:
  /// The values as one real type.
  struct Reading {
    std::size_t value_bytes = 0;
    double share = 0;  ///< Of its round-off.
    Portion portion;
    std::vector<InputTerms> tiles;
  };

  [[nodiscard]] Change change_of(const Reading& now, const std::vector<double>& then) const;

  const comm::Communicator* comm_;
  std::vector<Reading> readings_;
  std::uint64_t digest_ = 0;
};

}  // namespace sbx::run
