// Whole checksums of what a run protects, for a stretch of the program that must not change it.
// See journal/whole-bodies.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "record/client_data.hpp"
#include "record/state.hpp"
#include "sbx/state.hpp"

namespace sbx::run {

/// It covers this rank's arrays, and its `Bytes` apart from notes. No call is collective.
class Seal {
 public:
  /// Where in the program it is taken, which decides what a refusal asks for.
  enum class When : std::uint8_t {
    restore,
    end_of_loop,
    last_end_step,  ///< Of a lone run, as is the next.
    end_step,
  };

  /// Both must outlive it.
  Seal(State& state, const std::vector<ClientData>& bytes) : state_(&state), bytes_(&bytes) {}

  void take(When when);
  /// The same without the arrays.
  void take_bytes(When when);
  /// At the restore of a record of 0.4, which lists the `arrays` that its cut has in mid-step. Each
  /// has a bit, by its number modulo 64.
  void take_arrays(std::uint64_t arrays);
  /// Of the `Bytes`, by their places.
  [[nodiscard]] std::set<std::size_t> unchanged_bytes() const;
  /// Leaves out all plain `Bytes` but these.
  void narrow_to_images_and(const std::set<std::size_t>& bytes);
  void lift() { when_.reset(); }
  [[nodiscard]] bool is_set() const { return when_.has_value(); }
  [[nodiscard]] bool is_of_restore() const { return when_ == When::restore; }
  /// A refusal that names an item which has changed, or nothing. Its advice depends on whether the
  /// program `is_ending` its loop.
  [[nodiscard]] std::string why_broken(bool is_ending) const;

 private:
  struct Checksum {
    bool is_array = false;
    std::size_t index = 0;
    std::uint64_t value = 0;
  };

  void add(bool is_array, std::size_t index);
  [[nodiscard]] std::uint64_t checksum_of(bool is_array, std::size_t index) const;

  State* state_;
  const std::vector<ClientData>* bytes_;
  std::optional<When> when_;
  std::vector<Checksum> checksums_;
};

}  // namespace sbx::run
