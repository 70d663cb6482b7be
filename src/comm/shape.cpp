#include "comm/shape.hpp"

#include "comm/request.hpp"

namespace sbx::comm {

Shape::Shape(const Index3& extent, const Index3& stride, int value_bytes) {
  MPI_Datatype plane = MPI_DATATYPE_NULL;
  check(MPI_Type_create_hvector(to_count(extent[1]), to_count(extent[2] * value_bytes),
                                stride[1] * value_bytes, MPI_BYTE, &plane),
        "MPI_Type_create_hvector");
  check(MPI_Type_create_hvector(to_count(extent[0]), 1, stride[0] * value_bytes, plane, &type_),
        "MPI_Type_create_hvector");
  MPI_Type_free(&plane);
  check(MPI_Type_commit(&type_), "MPI_Type_commit");
}

Shape::~Shape() {
  if (!finalized()) MPI_Type_free(&type_);
}

}  // namespace sbx::comm
