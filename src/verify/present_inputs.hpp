// This start's declared inputs, and how they compare with a store's.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "record/input_summary.hpp"
#include "record/state.hpp"

namespace sbx::run {

struct InputChange {
  /// In the order of their weight.
  enum Kind : std::uint8_t {
    kNone,
    kPossible,  ///< Round-off, other boxes or more steps are as likely a cause as an edit.
    kLikely,    ///< Unless its values depend on the boxes.
    kAsFloats,  ///< Bytes of unknown type have changed if they are floats, and hardly as doubles.
    kScaled,    ///< Some numbers have changed by just the ratio of the boxes' sizes.
    kCertain,
  };
  Kind kind = kNone;
  std::string what{};

  /// Whether a start by hand may go on only if test steps show that the step is the same.
  [[nodiscard]] bool needs_probes() const { return kind == kAsFloats || kind == kScaled; }
};

/// Its calls are collective, and give the same on every rank.
class PresentInputs {
 public:
  /// Gives an input's parts, which last until the next call.
  using Reader = std::function<std::vector<InputPart>()>;

  /// `last_step` is 0 if a client's loop has yet to tell it.
  PresentInputs(const comm::Communicator& comm, State& state, std::map<std::string, Reader> readers,
                bool is_declared, std::int64_t last_step);

  /// Not collective.
  [[nodiscard]] const InputSummaries& summaries() const { return summaries_; }
  /// The weightiest since a store was written, which holds `steps_done`.
  [[nodiscard]] InputChange change_since(const InputSummaries& stored,
                                         std::int64_t steps_done) const;
  /// The same for what only the tiles of large inputs show. Equal bits need no communication.
  [[nodiscard]] InputChange change_in_tiles(checkpoint::Checkpointer& checkpointer,
                                            const std::vector<TiledInput>& stored) const;
  /// Keeps those that the store lacks or has with other bits, and lists them all.
  void keep_tiles(checkpoint::Checkpointer& checkpointer, std::vector<TiledInput>& stored) const;
  /// The same as those two for the fields of structs. Only a column that is new is searched.
  [[nodiscard]] InputChange change_in_fields(const std::vector<StructuredInput>& stored) const;
  void seek_fields(std::vector<StructuredInput>& stored) const;

 private:
  /// None if no form of the column is in their order.
  [[nodiscard]] std::optional<InputChange::Kind> change_of_tiles(
      checkpoint::Checkpointer& checkpointer, const TiledInput& then,
      const InputColumn& column) const;

  const comm::Communicator* comm_;
  std::map<std::string, Reader> readers_;
  State* state_;
  InputSummaries summaries_;
};

}  // namespace sbx::run
