// A frame is what one call appends. Each rank's share of it is a record, which says where in the
// file its bytes belong. The same records go to the stores and to the file: see
// docs/formats/stream.md.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "sbx/stream.hpp"
#include "store/format/serial.hpp"

namespace sbx::stream {

using checkpoint::Buffer;

/// Where a rank's values lie in a frame that is an array.
struct Region {
  Index3 grid{};
  Box box{};
  std::int64_t value_bytes = 0;

  bool operator==(const Region&) const = default;
  static auto fields(auto& s) { return std::tie(s.grid, s.box, s.value_bytes); }
};

/// What one rank gives to a frame.
struct Share {
  enum class Kind : std::uint8_t { once, parts, field };

  Kind kind = Kind::once;
  std::span<const std::byte> bytes;
  std::optional<Region> region{};  ///< These two are a field's.
  Halo halo{};
};

/// What is wrong with it, if anything.
std::string complaint_about(const Share& share);
/// The bytes that it adds to the file.
std::int64_t size_of(const Share& share);
/// Adds its record, for the frame that begins at `offset`.
void add_record(Buffer& records, std::int64_t offset, const Share& share);

/// Finds the places of records. Give it those of the same frames rank by rank, from rank 0 on.
class Assembler {
 public:
  using Write = std::function<void(std::int64_t offset, std::span<const std::byte>)>;

  explicit Assembler(Write write) : write_(std::move(write)) {}
  /// Throws `Exit::halted` if they are malformed.
  void add(std::span<const std::byte> records);

 private:
  Write write_;
  std::map<std::int64_t, std::int64_t> filled_;  ///< By a frame's offset, its bytes so far.
};

}  // namespace sbx::stream
