#include "comm/sealed.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <functional>
#include <type_traits>

#include "base/assert.hpp"
#include "base/checksum.hpp"
#include "comm/request.hpp"
#include "sbx/error.hpp"

namespace sbx::comm {
namespace {

using Values = std::array<std::byte, kCellBytes - sizeof(std::uint64_t)>;

struct Cell {
  Values values{};
  std::uint64_t checksum = 0;

  [[nodiscard]] bool is_whole() const { return checksum == base::checksum(values); }
};

Cell cell_at(const void* cells, std::size_t i) {
  Cell cell;
  std::memcpy(&cell, static_cast<const std::byte*>(cells) + i * sizeof cell, sizeof cell);
  return cell;
}

/// The same in either order of the two, so that all ranks get the same bits.
template <class Before>
struct First {
  template <class T>
  T operator()(T a, T b) const {
    if constexpr (std::is_floating_point_v<T>) {
      if (std::isnan(a) || std::isnan(b)) return NAN;
      if (a == b) return std::signbit(a) ? b : a;
    }
    return Before()(b, a) ? b : a;
  }
};

/// A cell that a damaged one went into stays damaged.
template <class T, class Op>
// NOLINTNEXTLINE(readability-non-const-parameter): MPI fixes the signature.
void combine(void* from, void* into, int* count, MPI_Datatype* /*type*/) {
  using Numbers = std::array<T, sizeof(Values) / sizeof(T)>;
  for (std::size_t i = 0; i < static_cast<std::size_t>(*count); ++i) {
    const Cell other = cell_at(from, i);
    Cell own = cell_at(into, i);
    const bool is_whole = other.is_whole() && own.is_whole();
    auto numbers = std::bit_cast<Numbers>(own.values);
    std::ranges::transform(std::bit_cast<Numbers>(other.values), numbers, numbers.begin(), Op());
    own.values = std::bit_cast<Values>(numbers);
    own.checksum = base::checksum(own.values) + (is_whole ? 0 : 1);
    std::memcpy(static_cast<std::byte*>(into) + i * sizeof own, &own, sizeof own);
  }
}

/// MPI's handles for all of them, until it ends.
class Operations {
 public:
  Operations() {
    check(MPI_Type_contiguous(sizeof(Cell), MPI_BYTE, &cell), "MPI_Type_contiguous");
    check(MPI_Type_commit(&cell), "MPI_Type_commit");
    // Unsigned sums have the same bits, and may wrap.
    add<double, double>(MPI_DOUBLE);
    add<int, unsigned>(MPI_INT);
    add<std::int64_t, std::uint64_t>(MPI_INT64_T);
    add<std::uint64_t, std::uint64_t>(MPI_UINT64_T);
    add(MPI_DATATYPE_NULL, MPI_BOR, combine<std::uint64_t, std::bit_or<>>);
    add(MPI_DATATYPE_NULL, MPI_BAND, combine<std::uint64_t, std::bit_and<>>);
    add(MPI_DATATYPE_NULL, MPI_BXOR, combine<std::uint64_t, std::bit_xor<>>);
    before_finalize([this] {
      for (Entry& entry : entries_) MPI_Op_free(&entry.own);
      MPI_Type_free(&cell);
    });
  }

  [[nodiscard]] MPI_Op find(MPI_Datatype type, MPI_Op op) const {
    const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
      return entry.op == op && (entry.type == type || entry.type == MPI_DATATYPE_NULL);
    });
    SBX_ASSERT(found != entries_.end());
    return found->own;
  }

  MPI_Datatype cell = MPI_DATATYPE_NULL;

 private:
  struct Entry {
    MPI_Datatype type;  ///< Null for any.
    MPI_Op op;
    MPI_Op own;
  };

  template <class T, class Summand>
  void add(MPI_Datatype type) {
    add(type, MPI_SUM, combine<Summand, std::plus<>>);
    add(type, MPI_MAX, combine<T, First<std::greater<>>>);
    add(type, MPI_MIN, combine<T, First<std::less<>>>);
  }
  void add(MPI_Datatype type, MPI_Op op, MPI_User_function* function) {
    entries_.push_back({type, op, MPI_OP_NULL});
    check(MPI_Op_create(function, 1, &entries_.back().own), "MPI_Op_create");
  }

  std::vector<Entry> entries_;
};

}  // namespace

Sealed seal(std::span<const std::byte> values, MPI_Datatype type, MPI_Op op) {
  // Never destroyed: a static `Run` may end after any destructor.
  static const auto* const operations = new Operations;
  const std::size_t cells = (values.size() + sizeof(Values) - 1) / sizeof(Values);
  Sealed sealed{std::vector<std::byte>(cells * sizeof(Cell)), to_count(cells), operations->cell,
                operations->find(type, op)};
  for (std::size_t i = 0; i < cells; ++i) {
    const auto rest = values.subspan(i * sizeof(Values));
    Cell cell;
    std::ranges::copy(rest.first(std::min(rest.size(), sizeof(Values))), cell.values.begin());
    cell.checksum = base::checksum(cell.values);
    std::memcpy(&sealed.bytes[i * sizeof cell], &cell, sizeof cell);
  }
  return sealed;
}

void unseal(std::span<const std::byte> cells, std::span<std::byte> values) {
  for (std::size_t i = 0; i < cells.size() / sizeof(Cell); ++i) {
    const Cell cell = cell_at(cells.data(), i);
    if (!cell.is_whole())
      throw Error(Exit::halted, "a reduction was damaged on its way; check the network");
    const auto rest = values.subspan(i * sizeof(Values));
    std::copy_n(cell.values.begin(), std::min(rest.size(), sizeof(Values)), rest.begin());
  }
}

}  // namespace sbx::comm
