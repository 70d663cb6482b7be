// The way of some fields from the client's boxes to the columns, or back, in whole blocks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "spectral/fft/leg.hpp"
#include "spectral/fft/stages.hpp"

namespace sbx::spectral::fft {

/// Each stage works on one round while the links carry the others.
template <class R>
class Route {
 public:
  using Work = std::function<void(std::int64_t round)>;

  /// Collective.
  Route(Stages<R>& stages, Direction direction, std::size_t fields);

  Legs<R>& row() { return row_; }
  Legs<R>& column() { return column_; }

  /// Takes the fields to the columns, and calls `in_columns` with each round as it arrives.
  /// `in_rows` is called in place of the transform along y, and must release the round.
  void forward(std::span<const std::span<const R>> fields, const Work& in_columns,
               const Work& in_rows = {});

  /// The way back has steps, so that edge modes can take the place of some.
  void open_column();
  void open_row();
  /// Transforms one round of the rows along y, and sends it on.
  void along_y(std::int64_t round);
  /// Takes what the columns release to the rows, and from there home.
  void return_through_rows();
  void close();
  /// Takes the bands at home to the client's boxes.
  void deliver(std::span<const std::span<R>> fields);

 private:
  void open(Legs<R>& legs, Place near, Place far);

  Stages<R>* stages_;
  Direction direction_;
  std::size_t fields_;
  std::optional<Plan<R>> reshape_;
  Legs<R> row_;
  Legs<R> column_;
};

}  // namespace sbx::spectral::fft
