// A field at many steps, stored under a stated bound: a migration's forward wavefield, or
// snapshots.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sbx/export.h"
#include "sbx/run.hpp"

namespace sbx {

namespace series {
class OpenSeries;
}

/// The same on every rank, except for `box` and `memory_bytes`.
struct SeriesOptions {
  std::string name;
  Index3 grid{};
  Box box{};  ///< This rank's part of each frame. No two may overlap.
  /// `lossless`, `absolute`, `relative` or `l2`, for each frame. Only `l2` gains from frames that
  /// are close in time.
  Norm norm = Norm::l2;
  double bound = 0;  ///< 0 is lossless.
  /// Under `l2`, a frame counts as at least this share of the largest so far. It spares the bits
  /// that a field would take once it has faded.
  double floor = 0;
  std::optional<int> copies{};  ///< Machines that hold each frame. Default: as for kept arrays.
  /// For the frames that wait to be coded together. Default: 128 MiB, or three frames if more.
  std::optional<std::int64_t> memory_bytes{};
  /// Makes readers give complex values. Frames, grid and boxes count reals: see `as_reals`.
  bool is_complex = false;
};

/// It lives in the run's stores. A restart gives back the frames that it had at the checkpoint.
/// Make it at any time, and use it once the run is restored, also after its end.
/// Every call is collective. `T` is `float` or `double`.
template <class T>
class SBX_EXPORT Series {
 public:
  Series(Run& run, const SeriesOptions& options);

  /// Codes this rank's part, and stores it in the background. A frame replaces one of its step.
  void append(std::int64_t step, std::span<const T> values);

  /// Fills `values`, which is dense over any box of the grid. Frames near the last one read are
  /// cheap.
  void read(std::int64_t step, const Box& box, std::span<T> values);
  /// The same for this rank's own box.
  void read(std::int64_t step, std::span<T> values);

  /// Deletes the frames from `first` to `last`. Their space is free once no checkpoint needs it.
  void erase(std::int64_t first = 0, std::int64_t last = std::numeric_limits<std::int64_t>::max());

  /// Those that have a frame, rising. Not collective.
  [[nodiscard]] std::vector<std::int64_t> steps() const;

 private:
  [[nodiscard]] series::OpenSeries& opened() const;

  std::weak_ptr<series::OpenSeries> open_;
  std::function<void(std::span<const T>)> require_no_nan_;  ///< It lasts as long as `open_`.
};

}  // namespace sbx
