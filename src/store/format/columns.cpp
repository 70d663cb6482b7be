#include "store/format/columns.hpp"

#include <algorithm>
#include <limits>

namespace sbx::checkpoint {
namespace {

/// A number for each piece. Differences wrap.
using Column = std::vector<std::uint64_t>;

constexpr std::size_t kNumbersOfBox = 6;
/// A few bytes can stand for a whole column, so the input's size does not bound the memory.
constexpr std::size_t kMostNumbers = std::size_t{1} << 27;

/// The numbers of the boxes, and then the size.
auto& number_of(auto& piece, std::size_t index) {
  if (index == kNumbersOfBox * piece.boxes.size()) return piece.size;
  auto& box = piece.boxes[index / kNumbersOfBox];
  return (index % kNumbersOfBox < 3 ? box.origin : box.extent)[index % 3];
}

std::uint64_t zigzag(std::uint64_t value) { return (value << 1) ^ -(value >> 63); }
std::uint64_t unzigzag(std::uint64_t code) { return (code >> 1) ^ -(code & 1); }

class ColumnWriter {
 public:
  explicit ColumnWriter(base::ByteWriter& out) : out_(&out) {}

  void write(const PieceSet& set, const auto& number) {
    Column column;
    for (const PieceEntry& piece : set.pieces) column.push_back(number(piece));
    const auto [known, is_new] = places_.try_emplace(column, places_.size() + 1);
    out_->put_varint(is_new ? 0 : known->second);
    for (std::size_t first = 0, end = 0; is_new && first < column.size(); first = end) {
      const std::uint64_t rise = column[first] - (first == 0 ? 0 : column[first - 1]);
      for (++end; end < column.size() && column[end] - column[end - 1] == rise;) ++end;
      out_->put_varint(end - first);
      out_->put_varint(zigzag(rise));
    }
  }

 private:
  base::ByteWriter* out_;
  std::map<Column, std::size_t> places_;
};

class ColumnReader {
 public:
  explicit ColumnReader(base::ByteReader& in) : in_(&in) {}

  /// Its numbers fit a `T`.
  template <class T>
  std::vector<T> read(std::size_t count) {
    if ((numbers_ += count) > kMostNumbers) in_->fail("it lists too many pieces");
    const std::uint64_t place = in_->get_varint();
    if (place > columns_.size()) in_->fail("a column is unknown");
    const Column& column = place > 0 ? columns_[place - 1] : columns_.emplace_back(runs(count));
    const std::uint64_t most = std::numeric_limits<T>::max();
    if (column.size() != count || std::ranges::max(column) > most)
      in_->fail("a number is out of range");
    return {column.begin(), column.end()};
  }

 private:
  Column runs(std::size_t count) {
    Column column;
    for (std::uint64_t value = 0; column.size() < count;) {
      std::uint64_t length = in_->get_varint();
      const std::uint64_t rise = unzigzag(in_->get_varint());
      if (length > count - column.size()) in_->fail("a column is too long");
      for (; length > 0; --length) column.push_back(value += rise);
    }
    return column;
  }

  base::ByteReader* in_;
  std::vector<Column> columns_;
  std::size_t numbers_ = 0;
};

}  // namespace

void write_columns(base::ByteWriter& out, std::span<const PieceSet> sets) {
  ColumnWriter columns(out);
  for (const PieceSet& set : sets) {
    std::size_t copies = 0;
    out.put_varint(set.pieces.size());
    for (const PieceEntry& piece : set.pieces) {
      out.put(piece.checksum);
      copies = std::max(copies, piece.holders.size());
    }
    for (std::size_t i = 0; i <= kNumbersOfBox * set.items.size(); ++i)
      columns.write(set, [i](const PieceEntry& piece) { return number_of(piece, i); });
    out.put_varint(copies);
    for (std::size_t i = 0; i < copies; ++i) {
      columns.write(set, [i](const PieceEntry& piece) {
        return i < piece.holders.size() ? piece.holders[i] + 1 : 0;
      });
    }
  }
}

void read_columns(base::ByteReader& in, std::span<PieceSet> sets) {
  ColumnReader columns(in);
  for (PieceSet& set : sets) {
    std::vector<std::uint64_t> checksums;
    Serial::read(in, checksums);
    const std::size_t count = checksums.size();
    if (count == 0 || !set.pieces.empty()) in.fail("its parts disagree");
    std::vector<std::vector<std::int64_t>> numbers(kNumbersOfBox * set.items.size() + 1);
    for (auto& column : numbers) column = columns.read<std::int64_t>(count);
    for (std::size_t p = 0; p < count; ++p) {
      PieceEntry& piece = set.pieces.emplace_back();
      piece.boxes.resize(set.items.size());
      piece.checksum = checksums[p];
      for (std::size_t i = 0; i < numbers.size(); ++i) number_of(piece, i) = numbers[i][p];
    }
    for (std::uint64_t copies = in.get_varint(); copies > 0; --copies) {
      const auto holders = columns.read<int>(count);
      for (std::size_t p = 0; p < count; ++p) {
        if (holders[p] > 0) set.pieces[p].holders.push_back(holders[p] - 1);
      }
    }
  }
}

}  // namespace sbx::checkpoint
