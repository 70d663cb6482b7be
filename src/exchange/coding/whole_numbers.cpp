#include "exchange/coding/whole_numbers.hpp"

#include <cmath>
#include <limits>

#include "base/bytes.hpp"

namespace sbx::exchange {
namespace {

constexpr std::string_view kWhat = "list of whole numbers";

/// Equal whole numbers at adjacent positions of the block.
struct Streak {
  std::int64_t first = 0;
  std::int64_t length = 0;
  std::int64_t value = 0;
};

struct Census {
  std::vector<Streak> streaks;
  /// From this size on, over one value in 512 is whole by chance, since its type has no more
  /// digits.
  std::int64_t least_large = 0;
  /// Values that end in .5, or that are too large to count by. A field whose values are whole by
  /// chance has these too.
  std::int64_t coarse_values = 0;
  std::int64_t large_coarse_values = 0;
};

template <class T>
T* row_of(T* array, const Block& block, std::int64_t row) {
  return array + block.offset + row / block.extent[1] * block.stride[0] +
         row % block.extent[1] * block.stride[1];
}

template <class T>
Census take_census(const T* array, const Block& block) {
  // From here on every value is whole, and from twice this not every whole number is a value.
  constexpr T kNoFraction = 1 / std::numeric_limits<T>::epsilon();
  const auto is_whole = [](T size) {
    return (size >= kNoFraction) | ((size + kNoFraction) - kNoFraction == size);
  };
  const std::int64_t length = block.extent[2];
  const std::int64_t stride = block.stride[2];
  constexpr T kLarge = kNoFraction / 512;
  Census census{.streaks = {}, .least_large = static_cast<std::int64_t>(kLarge)};
  for (std::int64_t row = 0; row < block.extent[0] * block.extent[1]; ++row) {
    const T* values = row_of(array, block, row);
    int has_any = 0;
    for (std::int64_t i = 0; i < length; ++i) has_any |= is_whole(2 * std::abs(values[i * stride]));
    for (std::int64_t i = 0; has_any != 0 && i < length; ++i) {
      const T size = std::abs(values[i * stride]);
      if (size > 2 * kNoFraction || is_whole(size) == 0) {
        census.coarse_values += is_whole(2 * size);
        census.large_coarse_values += is_whole(2 * size) & (size >= kLarge);
        continue;
      }
      const Streak next{row * length + i, 1, static_cast<std::int64_t>(values[i * stride])};
      Streak* last = census.streaks.empty() ? nullptr : &census.streaks.back();
      if (last != nullptr && last->value == next.value && last->first + last->length == next.first)
        ++last->length;
      else
        census.streaks.push_back(next);
    }
  }
  return census;
}

/// Small whole numbers are always kept, and so are a few of any kind. Many large ones, or many
/// zeros, are kept unless chance explains them.
std::vector<Streak> worth_keeping(Census census, std::int64_t values, Padding padding) {
  constexpr std::int64_t kMostByChance = 64;  // For each large coarse value.
  const std::int64_t few = 16 + values / 1024;
  const auto is_large = [&](const Streak& streak) {
    return std::abs(streak.value) >= census.least_large;
  };
  const auto is_zero = [](const Streak& streak) { return streak.value == 0; };
  const std::int64_t large = std::ranges::count_if(census.streaks, is_large);
  std::int64_t zeros = 0;
  std::int64_t others = 0;
  for (const auto& [first, length, value] : census.streaks) {
    if (value != 0) ++others;
    if (value == 0) zeros += padding == Padding::stays_zero ? 1 : length;
  }
  const bool is_loud_field = large > few && large <= kMostByChance * census.large_coarse_values;
  if (is_loud_field) std::erase_if(census.streaks, is_large);
  const bool has_many_indices = !is_loud_field && others > few + 2 * census.coarse_values;
  if (!has_many_indices && zeros > few + values / 16) std::erase_if(census.streaks, is_zero);
  return std::move(census.streaks);
}

template <class T>
void put(base::ByteReader list, T* array, const Block& block) {
  std::int64_t position = 0;
  const auto count = [&] {
    const std::uint64_t values = list.get_varint();
    if (values > static_cast<std::uint64_t>(volume(block.extent) - position))
      list.fail("it is longer than its block");
    return static_cast<std::int64_t>(values);
  };
  while (!list.rest().empty()) {
    position += count();
    const std::int64_t end = position + count();
    const std::uint64_t signed_size = list.get_varint();
    const T value = static_cast<T>(signed_size >> 1) * (signed_size % 2 == 0 ? 1 : -1);
    for (; position < end; ++position) {
      row_of(array, block,
             position / block.extent[2])[position % block.extent[2] * block.stride[2]] = value;
    }
  }
}

}  // namespace

std::vector<std::byte> list_whole_numbers(const std::byte* array, const Block& block,
                                          int value_bytes, Padding padding) {
  Census census = value_bytes == sizeof(float)
                      ? take_census(reinterpret_cast<const float*>(array), block)
                      : take_census(reinterpret_cast<const double*>(array), block);
  std::vector<std::byte> list;
  base::ByteWriter out(list);
  std::int64_t position = 0;
  for (const auto& [first, length, value] :
       worth_keeping(std::move(census), volume(block.extent), padding)) {
    out.put_varint(first - position);
    out.put_varint(length);
    out.put_varint(2 * std::abs(value) + (value < 0 ? 1 : 0));
    position = first + length;
  }
  out.put(static_cast<std::uint32_t>(list.size()));
  return list;
}

std::span<const std::byte> take_whole_numbers(std::span<const std::byte>& payload) {
  const auto take = [&](std::size_t bytes) {
    if (bytes > payload.size()) base::ByteReader(payload, kWhat).fail("it is cut short");
    const auto end = payload.last(bytes);
    payload = payload.first(payload.size() - bytes);
    return end;
  };
  return take(base::ByteReader(take(sizeof(std::uint32_t)), kWhat).get<std::uint32_t>());
}

void put_whole_numbers(std::span<const std::byte> list, std::byte* array, const Block& block,
                       int value_bytes) {
  if (value_bytes == sizeof(float))
    put({list, kWhat}, reinterpret_cast<float*>(array), block);
  else
    put({list, kWhat}, reinterpret_cast<double*>(array), block);
}

}  // namespace sbx::exchange
