// What a checkpoint holds. The memory stays the client's and must outlive the `Run`.
// Every rank protects the same items, in any order. No two of them share memory, and the ranks'
// boxes of one array must not overlap.
#pragma once

#include <array>
#include <complex>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "sbx/box.hpp"

namespace sbx {

/// Where a protected array is: a span, or anything that makes one, if it stays in its place.
/// For one that moves, see `follow`.
template <class T>
class Array : public std::span<T> {
 public:
  using Hold = std::function<std::shared_ptr<void>()>;

  using std::span<T>::span;  // NOLINT(modernize-use-equals-default): it is inherited.
  Array() = default;
  // NOLINTNEXTLINE(google-explicit-constructor)
  Array(std::span<T> values) : std::span<T>(values) {}
  /// `locate` says where the array is now. It is called between steps.
  /// `hold` is for a solver that leaves arrays behind which the program may still use. It keeps the
  /// memory that was last located alive, so that sbx can undo its test states there too.
  explicit Array(std::function<std::span<T>()> locate, Hold hold = {})
      : std::span<T>(locate()), locate_(std::move(locate)), hold_(std::move(hold)) {}

  [[nodiscard]] bool moves() const { return locate_ != nullptr; }
  /// Makes this the span of the array's present place.
  void relocate() {
    if (moves()) static_cast<std::span<T>&>(*this) = locate_();
  }
  /// Null unless it was given a `hold`.
  [[nodiscard]] std::shared_ptr<void> hold() const { return hold_ ? hold_() : nullptr; }

 private:
  std::function<std::span<T>()> locate_;
  Hold hold_;
};

/// For a solver that swaps or rotates its buffers: the array is whatever `variable`, such as a
/// vector or a span, holds at the time. The variable must outlive the `Run`.
template <std::ranges::contiguous_range Variable>
auto follow(Variable& variable) {
  using T = std::ranges::range_value_t<Variable>;
  return Array<T>(std::function([&variable] { return std::span<T>(variable); }));
}

template <class T>
Array<T> follow(T*& pointer, std::size_t size) {
  return Array<T>(std::function([&pointer, size] { return std::span<T>(pointer, size); }));
}

/// What an input's bytes are. A resume lets only real numbers differ, by their round-off.
enum class Numbers : std::uint8_t { unknown, whole, float32, float64 };

template <class T>
inline constexpr Numbers kNumbersOf =
    std::is_integral_v<T> && !std::is_same_v<T, char> ? Numbers::whole : Numbers::unknown;
template <>
inline constexpr Numbers kNumbersOf<float> = Numbers::float32;
template <>
inline constexpr Numbers kNumbersOf<double> = Numbers::float64;
template <class T>
inline constexpr Numbers kNumbersOf<std::complex<T>> = kNumbersOf<T>;
template <class T, std::size_t kSize>
inline constexpr Numbers kNumbersOf<std::array<T, kSize>> = kNumbersOf<T>;

struct InputPart {
  std::span<const std::byte> bytes;
  Numbers numbers = Numbers::unknown;
};
/// Gives the arrays and numbers that an input with these bytes consists of.
using InputParts = std::function<std::vector<InputPart>(std::span<const std::byte>)>;

inline InputParts one_part_of(Numbers numbers) {
  return [numbers](auto bytes) { return std::vector{InputPart{bytes, numbers}}; };
}

/// The ghost cells around a box, or any other padding, along each axis. A step must fill
/// those that change before it reads them: see docs/library.md.
struct Halo {
  constexpr Halo() = default;
  /// As many on both sides.
  constexpr Halo(std::int64_t x, std::int64_t y, std::int64_t z) : before{x, y, z}, after(before) {}
  constexpr Halo(const Index3& low, const Index3& high) : before(low), after(high) {}

  /// The shape of an array that holds a box of this extent.
  [[nodiscard]] constexpr Index3 around(Index3 extent) const {
    for (std::size_t axis = 0; axis < 3; ++axis) extent[axis] += before[axis] + after[axis];
    return extent;
  }
  friend bool operator==(const Halo&, const Halo&) = default;

  Index3 before{};
  Index3 after{};
};

/// Two time levels of a leapfrog wave solver, each dense over `box`. With `v = (u - u_previous) /
/// dt`, `m = (u + u_previous) / 2` and `A = -laplacian` on the periodic grid, their energy is
/// `cell_volume / 2 * sum(v^2 / c^2 + m A m - dt^2 / 4 * v A v)`.
template <class T>
struct WavePair {
  std::string name = "wave";
  Array<T> u;
  Array<T> u_previous;
  Index3 grid{};
  Box box{};
  std::array<double, 3> spacing_m{};
  double dt_s = 0;
  std::span<const T> c2_dt2;  ///< `(c * dt)^2` at each node of `box`.
  Halo halo{};                ///< Of both levels. `c2_dt2` has none.
};

enum class Norm {
  lossless,
  absolute,  ///< Each value is within `bound`.
  relative,  ///< Each value is within `bound` times its own size.
  l2,        ///< The error's L2 norm is within `bound` times the array's.
  gradient,  ///< The same for the L2 norm of the gradient.
  energy,    ///< `sum(weight * error^2)` is paid from the run's budget; `bound` is unused.
  /// A field's error is paid from that budget too, by what sbx measures it to do. It is lossless
  /// where that cannot be shown, and in any array that gives the state nothing, such as a result.
  automatic,
};

/// Some places along each axis of a grid, in any order.
using Indices = std::array<std::vector<std::int64_t>, 3>;

inline Index3 extent_of(const Indices& indices) {
  return {std::ssize(indices[0]), std::ssize(indices[1]), std::ssize(indices[2])};
}

/// Any other array, dense over `box`.
template <class T>
struct Field {
  std::string name;
  Array<T> values;
  Index3 grid{};
  Box box{};
  Norm norm = Norm::automatic;
  double bound = 0;
  /// A restart then keeps the plain sum. It is off since that costs a bit a value under
  /// `Norm::relative`, and replaces the weighted sum under `Norm::energy`. Turn it on if the step
  /// conserves the plain one. See journal/checkpoint-codec.md.
  bool preserve_sum = false;
  std::span<const T> weights{};  ///< For `Norm::energy`: one for each value, or one for all.
  /// Makes readers give complex values. The array, grid and box count reals: see `as_reals`.
  /// `weights` may then have one for each complex value, and is copied if so.
  bool is_complex = false;
  /// For an array that is no box, as `Fft::as_field` gives. It is then dense over these, and
  /// lossless, and `box` is unused.
  std::optional<Indices> indices{};
  /// Declares that it is dense over `box`, though it has the size of an `Fft`'s spectrum.
  bool in_space = false;
  Halo halo{};  ///< Of `values`, which then has the shape `halo.around(box.extent)`. `weights` has
                ///< none.
};

/// A result on the grid that the program sums between the steps, such as an image or a gradient. No
/// step may read or change it. It is stored losslessly, and resumes on any ranks and boxes. What it
/// holds before the restore, such as earlier shots' stack, is part of the problem.
template <class T>
struct Image {
  std::string name;
  std::span<T> values;  ///< Dense over `box`. It must stay in its place.
  Index3 grid{};
  Box box{};
  bool is_complex = false;  ///< These two are as for a `Field`.
  bool in_space = false;
};

/// What each rank holds in some `Bytes`. A resume on other ranks or boxes needs to know.
enum class PerRank : std::uint8_t {
  undeclared,
  copy,   ///< The same value as all others. Each rank then loads it once.
  share,  ///< A term of a sum, or a part of a list, that has no tie to the rank's box.
  /// These two are shares that begin with other bytes on other ranks, and have no `clear`.
  sum,  ///< A rank that a resume adds is loaded with zeros.
  own,  ///< It keeps what it began with, such as a random generator's seed.
};

/// The client's own bytes, stored losslessly. They may differ in size from save to save. Unless
/// they are a note, what they hold before the restore is part of the problem: see docs/bytes.md.
struct Bytes {
  std::string name;
  /// This rank's bytes, possibly none. Unless they are a note, it must work once they are
  /// protected, and give the same until the program changes them.
  std::function<std::vector<std::byte>()> save;
  /// Called for each saving rank that had any. Shares of rank r go to rank r mod the rank count. If
  /// those are all empty, and `clear` has not emptied them, it is called with nothing. A second
  /// pass calls it with what `save` gave before the restore. If that does not take them back, and
  /// `Solver::before_steps` does not either, the pass is left to the next start.
  std::function<void(std::span<const std::byte>)> load;
  /// On as many ranks, each gets its own back whatever its box, with no `per_rank`.
  bool fits_any_box = false;
  /// A log or a clock: it is saved and loaded, is never compared, and fits any box. It declares
  /// that no step or result depends on it.
  bool is_note = false;
  PerRank per_rank = PerRank::undeclared;
  /// For a `load` that adds: makes them an empty sum. sbx calls it on every rank before it loads
  /// any, so they may begin as earlier shots' sum. A note's is never called.
  std::function<void()> clear{};
};

}  // namespace sbx

template <class T>
inline constexpr bool std::ranges::enable_borrowed_range<sbx::Array<T>> = true;
