#pragma once

#include <mpi.h>

#include "sbx/box.hpp"

namespace sbx::comm {

/// An MPI datatype for a strided block, so that MPI copies straight from or to a client's array.
class Shape {
 public:
  /// `extent` and `stride` count values. Each extent, and a row's bytes, fit in an `int`.
  Shape(const Index3& extent, const Index3& stride, int value_bytes);
  Shape(const Shape&) = delete;
  Shape& operator=(const Shape&) = delete;
  ~Shape();

  [[nodiscard]] MPI_Datatype get() const { return type_; }

 private:
  MPI_Datatype type_ = MPI_DATATYPE_NULL;
};

}  // namespace sbx::comm
