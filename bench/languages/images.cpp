#include <mpi.h>

#include <algorithm>
#include <numeric>
#include <span>

#include "sbx/sbx.hpp"

extern "C" SBX_EXPORT void image_cpp(const char* folder, int protects, double block_tolerance,
                                     int rank, int ranks, int side, int steps, float* arrays) {
  const std::int64_t part = side / ranks;
  const sbx::Index3 grid{side, side, side};
  const sbx::Box rows{{part * rank, 0, 0}, {part, side, side}};
  const sbx::Box columns{{0, part * rank, 0}, {side, part, side}};
  const auto size = static_cast<std::size_t>(sbx::volume(rows.extent));
  const std::span u(arrays, size);
  const std::span lines(arrays + size, size);
  const std::span image(arrays + 2 * size, size);
  sbx::Run run(MPI_COMM_WORLD, {.steps = steps,
                                .checkpoint = {.folder = folder, .copies = 1},
                                .progress = nullptr,
                                .block_tolerance = block_tolerance});
  auto out = run.plan<float>(sbx::transpose(MPI_COMM_WORLD, rows, columns));
  auto back = run.plan<float>(sbx::transpose(MPI_COMM_WORLD, columns, rows));
  run.protect(sbx::Field<float>{"u", u, grid, rows});
  if (protects != 0) run.protect(sbx::Image<float>{"image", image, grid, rows});
  const auto advance = [&](std::span<const double>) {
    out.exchange(u, lines);
    for (float& value : lines) value -= 0.01F * value * value * value;
    back.exchange(lines, u);
  };
  run.solve(
      {.advance = advance,
       .energy = [&] { return std::inner_product(u.begin(), u.end(), u.begin(), 0.0); },
       .after_step =
           [&](std::int64_t) { std::ranges::transform(image, u, image.begin(), std::plus{}); }});
}
