#include <sbx/sbx.hpp>

/// A run that adds 1 to `u` in each step, by `solve`. `u` has `planes` planes of `side` x `side`,
/// and a ghost cell at each end of a row. `output` is 0 for none, 1 for a line in each step, and 2
/// for the field too. loop.c and loop.f90 write the same file.
extern "C" void write_cpp(const char* folder, int rank, int ranks, int planes, int side, int steps,
                          int output, double* u) {
  const sbx::Index3 grid{std::int64_t{planes} * ranks, side, side};
  const sbx::Box box{{std::int64_t{planes} * rank, 0, 0}, {planes, side, side}};
  const sbx::Halo halo{0, 0, 1};
  const std::span values(u, sbx::volume(halo.around(box.extent)));
  sbx::Options options{.steps = steps, .compress = sbx::Compress::lossless, .progress = nullptr};
  options.checkpoint.folder = folder;
  sbx::Run run(MPI_COMM_WORLD, options);
  run.protect(
      sbx::Field<double>{.name = "u", .values = values, .grid = grid, .box = box, .halo = halo});
  run.no_stale_ghosts();
  sbx::Stream movie(run, "movie");
  movie.append(sbx::Stream::kHeader, "head\n");
  const auto advance = [=](std::span<const double> /*amplitudes*/) {
    for (double& value : values) ++value;
  };
  const auto energy = [=] {
    double sum = 0;
    for (std::size_t row = 0; row < values.size(); row += side + 2) {
      for (const double value : values.subspan(row + 1, side)) sum += value * value;
    }
    return sum;
  };
  const auto write = [&](std::int64_t n) {
    if (output > 0) movie.append(n, rank == ranks - 1 ? std::to_string(n) + '\n' : "");
    if (output > 1) movie.append_field(n, values, grid, box, halo);
  };
  run.solve({.advance = advance, .energy = energy, .after_step = write});
  movie.append_parts(sbx::Stream::kTrailer, std::array{rank});
}
