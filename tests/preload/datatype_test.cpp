#include "preload/datatype.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <vector>

namespace sbx::preload {
namespace {

MPI_Datatype wrapped(MPI_Datatype inner, std::mt19937& random) {
  const auto up_to = [&](int most) { return static_cast<int>(1 + random() % most); };
  MPI_Datatype type = MPI_DATATYPE_NULL;
  const int sizes[] = {3, 2, 5};
  const int subsizes[] = {up_to(2), up_to(2), up_to(4)};
  const int starts[] = {up_to(2) - 1, 0, up_to(2) - 1};
  switch (up_to(6)) {
    case 1:
      MPI_Type_contiguous(up_to(5), inner, &type);
      break;
    case 2:
      MPI_Type_vector(up_to(3), up_to(4), up_to(6), inner, &type);
      break;
    case 3:
      MPI_Type_create_hvector(up_to(3), up_to(4), 8 * up_to(40), inner, &type);
      break;
    case 4:
      MPI_Type_create_resized(inner, 0, 8 * up_to(40), &type);
      break;
    case 5:
      MPI_Type_dup(inner, &type);
      break;
    default:
      MPI_Type_create_subarray(3, sizes, subsizes, starts,
                               up_to(2) == 1 ? MPI_ORDER_C : MPI_ORDER_FORTRAN, inner, &type);
  }
  MPI_Type_commit(&type);
  return type;
}

std::vector<float> walked(const std::vector<float>& values, const Block& block) {
  const View<const float> view{values.data() + block.offset, block.extent, block.stride};
  std::vector<float> result;
  for (std::int64_t i = 0; i < block.extent[0]; ++i) {
    for (std::int64_t j = 0; j < block.extent[1]; ++j) {
      result.insert(result.end(), view.row(i, j), view.row(i, j) + block.extent[2]);
    }
  }
  return result;
}

TEST(Datatype, ABlockListsWhatMpiWouldSend) {
  std::vector<float> values(1 << 20);
  std::iota(values.begin(), values.end(), 0.0F);
  std::mt19937 random(1);
  int understood = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    MPI_Datatype type = trial % 2 == 0 ? MPI_FLOAT : MPI_C_FLOAT_COMPLEX;
    for (int depth = trial % 4; depth > 0; --depth) type = wrapped(type, random);
    const int count = static_cast<int>(1 + random() % 3);
    const auto typed = block_of(type, count, 16);
    if (!typed) continue;
    ++understood;
    int bytes = 0;
    MPI_Type_size(type, &bytes);
    std::vector<float> sent(count * bytes / sizeof(float));
    MPI_Sendrecv(&values[4], count, type, 0, 0, sent.data(), static_cast<int>(sent.size()),
                 MPI_FLOAT, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    ASSERT_EQ(walked(values, typed->block), sent) << trial;
  }
  EXPECT_GT(understood, 1500);
}

TEST(Datatype, AComplexSubarrayKeepsItsShape) {
  const int sizes[] = {8, 6, 10};
  const int subsizes[] = {4, 6, 10};
  const int starts[] = {1, 0, 0};
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_subarray(3, sizes, subsizes, starts, MPI_ORDER_C, MPI_DOUBLE_COMPLEX, &type);
  const auto typed = block_of(type, 1, 0).value_or(TypedBlock{});
  EXPECT_EQ(typed.real_bytes, 8);
  EXPECT_EQ(typed.block.extent, (Index3{4, 6, 20}));
  MPI_Type_free(&type);
}

#if MPI_VERSION >= 4
TEST(Datatype, OneFromALargeCountConstructorGoesToMpi) {
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_contiguous_c(5, MPI_FLOAT, &type);
  EXPECT_FALSE(block_of(type, 1, 0));
  MPI_Type_free(&type);
}
#endif

TEST(Datatype, OnlyFloatingPointIsUnderstood) {
  for (MPI_Datatype type : {MPI_INT, MPI_INT64_T, MPI_CHAR, MPI_LONG_DOUBLE, MPI_DOUBLE_INT}) {
    EXPECT_FALSE(block_of(type, 100, 0));
  }
}

}  // namespace
}  // namespace sbx::preload
