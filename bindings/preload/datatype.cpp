#include "preload/datatype.hpp"

#include <algorithm>
#include <type_traits>
#include <vector>

namespace sbx::preload {
namespace {

/// The `real_bytes` of `MPI_BYTE`, until its runs have been counted in reals.
constexpr int kUntyped = 1;

struct Loop {
  std::int64_t count = 0;
  std::int64_t stride_bytes = 0;
};

/// A datatype as nested loops around one real.
struct Nest {
  int real_bytes = 0;
  std::int64_t offset_bytes = 0;
  std::vector<Loop> loops;  ///< The innermost first.
};

struct Envelope {
  explicit Envelope(MPI_Datatype type) {
#if MPI_VERSION >= 4
    // The plain call ends the job on a type from a large-count constructor.
    MPI_Type_get_envelope_c(type, &integers, &addresses, &large_counts, &types, &combiner);
#else
    MPI_Type_get_envelope(type, &integers, &addresses, &types, &combiner);
#endif
  }
  using Count = std::conditional_t<MPI_VERSION >= 4, MPI_Count, int>;
  Count integers = 0;
  Count addresses = 0;
  Count large_counts = 0;
  Count types = 0;
  int combiner = 0;
};

/// The arguments that a type was built from, where one of them was another type.
struct Recipe {
  Recipe(MPI_Datatype type, const Envelope& envelope)
      : integers(envelope.integers), addresses(envelope.addresses) {
    MPI_Type_get_contents(type, static_cast<int>(integers.size()),
                          static_cast<int>(addresses.size()), 1, integers.data(), addresses.data(),
                          &inner);
  }
  Recipe(const Recipe&) = delete;
  Recipe& operator=(const Recipe&) = delete;
  ~Recipe() {
    // The F90 kinds count as predefined, and are built from no type.
    if (Envelope(inner).types > 0) MPI_Type_free(&inner);
  }

  std::vector<int> integers;
  std::vector<MPI_Aint> addresses;
  MPI_Datatype inner = MPI_DATATYPE_NULL;
};

int reals_in(MPI_Datatype type, int combiner) {
  const auto among = [&](std::initializer_list<MPI_Datatype> types) {
    return std::ranges::find(types, type) != types.end();
  };
  if (combiner == MPI_COMBINER_F90_REAL ||
      among({MPI_FLOAT, MPI_DOUBLE, MPI_REAL, MPI_DOUBLE_PRECISION, MPI_REAL4, MPI_REAL8})) {
    return 1;
  }
  if (combiner == MPI_COMBINER_F90_COMPLEX ||
      among({MPI_C_FLOAT_COMPLEX, MPI_C_DOUBLE_COMPLEX, MPI_CXX_FLOAT_COMPLEX,
             MPI_CXX_DOUBLE_COMPLEX, MPI_COMPLEX, MPI_DOUBLE_COMPLEX, MPI_COMPLEX8,
             MPI_COMPLEX16})) {
    return 2;
  }
  return 0;
}

std::optional<Nest> nest_of_predefined(MPI_Datatype type, int combiner) {
  if (type == MPI_BYTE) return Nest{.real_bytes = kUntyped, .loops = {{1, 1}}};
  const int reals = reals_in(type, combiner);
  int bytes = 0;
  MPI_Type_size(type, &bytes);
  if (reals == 0 || (bytes != 4 * reals && bytes != 8 * reals)) return std::nullopt;
  return Nest{.real_bytes = bytes / reals, .loops = {{reals, bytes / reals}}};
}

/// `integers` is the number of axes, then their sizes, subsizes and starts, then the order.
void add_subarray(Nest& nest, const std::vector<int>& integers, std::int64_t stride_bytes) {
  const int axes = integers[0];
  for (int i = 0; i < axes; ++i) {
    const int axis = integers.back() == MPI_ORDER_C ? axes - 1 - i : i;
    nest.loops.push_back({integers[1 + axes + axis], stride_bytes});
    nest.offset_bytes += integers[1 + 2 * axes + axis] * stride_bytes;
    stride_bytes *= integers[1 + axis];
  }
}

std::optional<Nest> nest_of(MPI_Datatype type) {
  const Envelope envelope(type);
  if (envelope.types == 0) return nest_of_predefined(type, envelope.combiner);
  if (envelope.types > 1 || envelope.large_counts > 0) return std::nullopt;
  const Recipe recipe(type, envelope);
  auto nest = nest_of(recipe.inner);
  if (!nest) return std::nullopt;
  const auto& integers = recipe.integers;
  const auto item_bytes = extent_of(recipe.inner);
  switch (envelope.combiner) {
    case MPI_COMBINER_DUP:
    case MPI_COMBINER_RESIZED:
      return nest;
    case MPI_COMBINER_CONTIGUOUS:
      nest->loops.push_back({integers[0], item_bytes});
      return nest;
    case MPI_COMBINER_VECTOR:
      nest->loops.push_back({integers[1], item_bytes});
      nest->loops.push_back({integers[0], integers[2] * item_bytes});
      return nest;
    case MPI_COMBINER_HVECTOR:
      nest->loops.push_back({integers[1], item_bytes});
      nest->loops.push_back({integers[0], recipe.addresses[0]});
      return nest;
    case MPI_COMBINER_SUBARRAY:
      add_subarray(*nest, integers, item_bytes);
      return nest;
    default:
      return std::nullopt;
  }
}

/// Joins loops that run on from each other, but no more than it must: the codec gains from shape.
/// A row of up to 3 reals is the parts of one number or vector, so it always joins the next loop.
void simplify(std::vector<Loop>& loops, int real_bytes) {
  const std::int64_t most_parts = real_bytes == kUntyped ? 3 * sizeof(double) : 3;
  const auto runs_once = [](const Loop& loop) { return loop.count == 1; };
  loops.erase(std::remove_if(loops.begin() + 1, loops.end(), runs_once), loops.end());
  for (std::size_t i = 0; i + 1 < loops.size();) {
    const bool runs_on = loops[i + 1].stride_bytes == loops[i].count * loops[i].stride_bytes;
    const bool wanted = loops.size() > 3 || (i == 0 && loops[0].count <= most_parts);
    if (runs_on && wanted) {
      loops[i].count *= loops[i + 1].count;
      loops.erase(loops.begin() + static_cast<std::ptrdiff_t>(i) + 1);
    } else {
      ++i;
    }
  }
}

}  // namespace

std::int64_t extent_of(MPI_Datatype type) {
  MPI_Aint lower_bound = 0;
  MPI_Aint extent = 0;
  MPI_Type_get_extent(type, &lower_bound, &extent);
  return extent;
}

std::optional<TypedBlock> block_of(MPI_Datatype type, std::int64_t count, std::int64_t offset_bytes,
                                   int bytes_hold) {
  auto nest = nest_of(type);
  if (!nest) return std::nullopt;
  auto& [real_bytes, start_bytes, loops] = *nest;
  start_bytes += offset_bytes;
  loops.push_back({count, extent_of(type)});
  simplify(loops, real_bytes);
  if (real_bytes == kUntyped) {
    if (bytes_hold == 0 || loops[0].count % bytes_hold != 0) return std::nullopt;
    real_bytes = bytes_hold;
    loops[0] = {loops[0].count / real_bytes, real_bytes};
  }
  if (loops.size() > 3 || start_bytes < 0 || start_bytes % real_bytes != 0) return std::nullopt;

  Block block{.offset = start_bytes / real_bytes};
  std::int64_t reach = 1;
  for (std::size_t i = 0; i < 3; ++i) {
    const Loop loop = i < loops.size() ? loops[i] : Loop{1, reach * real_bytes};
    const auto stride = loop.stride_bytes / real_bytes;
    // Loops that run backwards or interleave are beyond the codec's rows and planes.
    if (loop.stride_bytes % real_bytes != 0 || stride < reach) return std::nullopt;
    block.extent[2 - i] = loop.count;
    block.stride[2 - i] = stride;
    reach += (loop.count - 1) * stride;
  }
  return TypedBlock{block, real_bytes};
}

}  // namespace sbx::preload
