#include "common/array.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <utility>

#include "sbx/error.hpp"

namespace sbx::bindings {
namespace {

std::string_view name(Type type) {
  constexpr std::array kNames{"float32", "float64", "complex64", "complex128", "another type"};
  return kNames.at(static_cast<std::size_t>(type));
}

/// Whether `coarse` is `fine` with some neighbouring axes merged. Both have the same volume.
bool merges(std::span<const std::int64_t> coarse, std::span<const std::int64_t> fine) {
  auto next = fine.begin();
  for (const auto extent : coarse) {
    std::int64_t merged = 1;
    while (merged < extent && next != fine.end()) merged *= *next++;
    if (merged != extent) return false;
  }
  return true;
}

}  // namespace

void Array::require(std::string_view role, Type expected, std::int64_t needed) const {
  if (type != expected) {
    throw Error(Exit::bad_input,
                fmt::format("{} holds {}, but must hold {}", role, name(type), name(expected)));
  }
  if (size < needed) {
    throw Error(Exit::bad_input,
                fmt::format("{} has {} elements, but needs {}", role, size, needed));
  }
  if (needed > 0 && data == nullptr) {
    throw Error(Exit::bad_input, fmt::format("{} is a null pointer", role));
  }
  if (needed > 0 && !contiguous) {
    throw Error(
        Exit::bad_input,
        fmt::format("{} is not contiguous in this language's order, and sbx never copies "
                    "an array: pass a whole one, not a strided section or a component of records",
                    role));
  }
}

void Array::require_box(std::string_view role, Type expected, const Box& box) const {
  require(role, expected, volume(box.extent));
  if (size == kUnknownSize) return;
  if (size != volume(box.extent)) {
    throw Error(Exit::bad_input,
                fmt::format("{} has {} elements, but its box has {}, with any halo that was given",
                            role, size, volume(box.extent)));
  }
  require_shape(role, box);
}

void Array::require_shape(std::string_view role, const Box& box) const {
  const auto extents = shape.extents();
  // A list of vectors, unless it may be a transposed plane.
  if (extents.size() == 2 && extents[1] > 0 && box.extent[2] % extents[1] == 0 &&
      extents[0] != box.extent[2])
    return;
  if (size > 0 && size == volume(box.extent) && !merges(extents, box.extent) &&
      !merges(box.extent, extents)) {
    throw Error(Exit::bad_input,
                fmt::format("{} has the shape [{}], but its box has [{}], slowest axis first", role,
                            fmt::join(extents, ", "), fmt::join(box.extent, ", ")));
  }
}

Array Array::part(std::size_t place, std::size_t count) const {
  const auto extents = shape.extents();
  if (extents.empty() || std::cmp_not_equal(extents.front(), count)) {
    throw Error(
        Exit::bad_input,
        fmt::format("one array for {0} fields needs a slowest axis of {0}, but has the shape "
                    "[{1}], slowest axis first",
                    count, fmt::join(extents, ", ")));
  }
  Array one{.type = type, .size = size / extents.front(), .contiguous = contiguous};
  const auto element_bytes = reals_in(type) * (is_single(type) ? sizeof(float) : sizeof(double));
  one.data = static_cast<std::byte*>(data) + place * one.size * element_bytes;
  for (const auto extent : extents.subspan(1)) one.shape.add_axis(extent);
  return one;
}

void require_floating_point(Type type) {
  if (type < Type::float32 || type > Type::complex128) {
    throw Error(Exit::bad_input, "the type must be float32, float64, complex64 or complex128");
  }
}

}  // namespace sbx::bindings
