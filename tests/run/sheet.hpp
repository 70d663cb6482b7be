// A periodic square grid with differences along both axes, for small solvers.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <valarray>
#include <vector>

#include "sbx/sbx.hpp"

namespace sbx::test {

enum class Axis : std::uint8_t { x, z };

struct Stencil {
  std::int64_t first = 0;  ///< The offset of the first tap.
  std::vector<double> taps;
};

template <class T>
std::span<T> span_of(std::valarray<T>& values) {
  return {std::begin(values), std::end(values)};
}

/// With a `Run`, each rank holds a slab, and stencils along x go through two transposes. With none,
/// it is the whole grid and needs neither sbx nor MPI.
template <class T>
class Sheet {
 public:
  using Values = std::valarray<T>;

  /// Each cut between two ranks is moved by `shift` nodes.
  Sheet(std::int64_t side, Run* run, MPI_Comm comm = MPI_COMM_WORLD, std::int64_t shift = 0)
      : comm_(comm), side_(side), rows_{.extent = grid()}, columns_(rows_) {
    if (run == nullptr) return;
    rows_ = slab(0, shift);
    columns_ = slab(1, shift);
    out_.emplace(run->plan<T>(transpose(comm, rows_, columns_)));
    back_.emplace(run->plan<T>(transpose(comm, columns_, rows_)));
  }

  [[nodiscard]] Index3 grid() const { return {side_, side_, 1}; }
  [[nodiscard]] const Box& box() const { return rows_; }
  [[nodiscard]] std::size_t size() const { return volume(rows_.extent); }

  [[nodiscard]] Values fill(const std::function<double(double x, double z)>& value) const {
    Values values(size());
    for (std::int64_t i = 0; i < volume(rows_.extent); ++i) {
      const std::int64_t x = rows_.origin[0] + i / side_;
      values[i] = static_cast<T>(value(static_cast<double>(x), static_cast<double>(i % side_)));
    }
    return values;
  }

  Values apply(const Stencil& stencil, Axis axis, Values values) {
    if (axis == Axis::z) return convolve(stencil, values, 1);
    if (!out_) return convolve(stencil, values, side_);
    Values lines(volume(columns_.extent));
    out_->exchange(span_of(values), span_of(lines));
    lines = convolve(stencil, lines, columns_.extent[1]);
    back_->exchange(span_of(lines), span_of(values));
    return values;
  }

 private:
  [[nodiscard]] Box slab(std::size_t axis, std::int64_t shift) const {
    int rank = 0;
    int ranks = 0;
    MPI_Comm_rank(comm_, &rank);
    MPI_Comm_size(comm_, &ranks);
    Box box{.extent = grid()};
    const auto cut = [&](int at) { return side_ * at / ranks + (at % ranks == 0 ? 0 : shift); };
    box.origin.at(axis) = cut(rank);
    box.extent.at(axis) = cut(rank + 1) - cut(rank);
    return box;
  }

  [[nodiscard]] Values convolve(const Stencil& stencil, const Values& in,
                                std::int64_t stride) const {
    Values out(in.size());
    const std::int64_t length = side_ * stride;
    for (std::int64_t tap = 0; tap < std::ssize(stencil.taps); ++tap) {
      const auto weight = static_cast<T>(stencil.taps[tap]);
      const std::int64_t shift = (side_ + stencil.first + tap) % side_ * stride;
      for (std::int64_t at = 0; at < std::ssize(in); at += length) {
        for (auto i = at; i < at + length - shift; ++i) out[i] += weight * in[i + shift];
        for (auto i = at + length - shift; i < at + length; ++i) {
          out[i] += weight * in[i + shift - length];
        }
      }
    }
    return out;
  }

  MPI_Comm comm_;
  std::int64_t side_;
  Box rows_;
  Box columns_;
  std::optional<Plan<T>> out_;
  std::optional<Plan<T>> back_;
};

}  // namespace sbx::test
