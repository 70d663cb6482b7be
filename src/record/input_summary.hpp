// What a store keeps of the declared inputs, so that a later start can compare its own with them,
// to round-off and on any boxes. See journal/comparing-inputs.md.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

namespace sbx::run {

/// Sums over some values, each with the random weight of its place in an order.
struct InputForm {
  /// The order. All but the first hold for any boxes. A later one rests on a weaker sign.
  enum Order : std::uint8_t {
    kByRank,
    kCopies,  ///< Every rank has the same values.
    kByNode,  ///< A rank has one for each node of its box, or of a face or an edge of it.
    kMaybe,   ///< The sizes fit several values a node, or slabs along another axis.
  };
  static constexpr std::size_t kSums = 16;

  std::uint8_t order = kByRank;
  std::int64_t bytes = 0;
  std::uint64_t digest = 0;
  /// These three are empty for whole numbers. Bytes of unknown type have them for both real types.
  std::vector<double> sums{};
  std::vector<double> root_sums{};  ///< Of fourth roots, in which small values count too.
  std::vector<double> norms{};      ///< Of all values, which no order changes.
  /// How far round-off may move each sum. They are not stored.
  std::vector<double> slack{};
  std::vector<double> root_slack{};
  std::vector<double> zero_slack{};  ///< Of `sums`, for zeros that a sum in `double` has missed.
  /// Whether bytes of unknown type look like floats throughout. It is not stored either.
  bool may_be_floats = false;
  static auto fields(auto& s) {
    return std::tie(s.order, s.bytes, s.digest, s.sums, s.root_sums, s.norms);
  }
};

/// One of the arrays or numbers that an input consists of.
struct InputColumn {
  /// The first so many of an input have a place each. The floats that are found in one of unknown
  /// type are also a column, whose place is higher by this. See verify/float_lanes.hpp.
  static constexpr std::uint8_t kPlaces = 16;

  std::uint8_t place = 0;
  std::uint8_t numbers = 0;  ///< A `Numbers`.
  std::uint64_t sizes = 0;   ///< A digest of its size on each rank.
  /// A digest of which bytes occur, if it is a text or a list that all ranks share, or a map of the
  /// grid. It is 0 for any other, which may hold local indices, and for real numbers. For floats
  /// that were found, it is a digest of their lanes, whose lowest bit is set if they are a guess.
  std::uint64_t alphabet = 0;
  std::vector<InputForm> forms{};  ///< All that fit.

  [[nodiscard]] bool is_found() const { return place >= kPlaces; }
  static auto fields(auto& s) { return std::tie(s.place, s.numbers, s.sizes, s.alphabet, s.forms); }
};

/// The lowest and the highest of some values.
struct ValueRange {
  double low = 0;
  double high = 0;
  static auto fields(auto& s) { return std::tie(s.low, s.high); }
};

struct InputSummary {
  std::string name{};
  std::vector<InputColumn> columns{};
  /// Where its real values lie, wherever and however often each occurs. Bytes of unknown type have
  /// a list as `float` and one as `double`.
  std::vector<std::vector<ValueRange>> ranges{};
  static auto fields(auto& s) { return std::tie(s.name, s.columns, s.ranges); }
};

/// A large column, of which a store keeps sums for each tile. See verify/input_tiles.hpp.
struct TiledInput {
  std::string name{};
  std::uint8_t place = 0;
  std::uint8_t numbers = 0;
  InputForm form{};          ///< That of the order in which they were taken.
  std::uint64_t boxes = 0;   ///< See `InputSummaries`.
  std::uint64_t values = 0;  ///< A digest that no order changes.
  static auto fields(auto& s) {
    return std::tie(s.name, s.place, s.numbers, s.form, s.boxes, s.values);
  }
};

/// The fields of a column's structs that are in a unit far from 1. See verify/far_fields.hpp.
struct FarFields {
  struct Field {
    std::int64_t lane = 0;
    ValueRange range{};  ///< But for zeros.
    double sum = 0;      ///< With the random weights of each rank's places.
    double norm = 0;
    static auto fields(auto& s) { return std::tie(s.lane, s.range, s.sum, s.norm); }
  };

  std::uint8_t numbers = 0;  ///< The real type that the bytes were read as.
  std::int64_t lanes = 0;    ///< The values in a struct.
  std::vector<Field> list{};
  static auto fields(auto& s) { return std::tie(s.numbers, s.lanes, s.list); }
};

/// A column that may be a list of structs, as it was when its fields were sought.
struct StructuredInput {
  std::string name{};
  InputColumn column{};  ///< Its forms have no sums.
  std::uint64_t boxes = 0;
  std::vector<FarFields> readings{};  ///< Those that found any.
  static auto fields(auto& s) { return std::tie(s.name, s.column, s.boxes, s.readings); }
};

struct InputSummaries {
  bool is_declared = false;  ///< By `input` or `no_inputs`.
  std::uint64_t boxes = 0;   ///< A digest.
  std::int64_t last_step = 0;
  std::vector<InputSummary> inputs{};  ///< In the order of their names.
  /// Of the largest array's boxes, by axis. It is 0 where they differ.
  std::vector<std::int64_t> extents{};
  static auto fields(auto& s) {
    return std::tie(s.is_declared, s.boxes, s.last_step, s.inputs, s.extents);
  }
};

}  // namespace sbx::run
