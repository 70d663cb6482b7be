// The smallest run that has an output callback.
#pragma once

#include <array>
#include <cstring>

#include "membrane.hpp"
#include "starts.hpp"

namespace sbx::test {

constexpr std::int64_t kSteps = 30;
constexpr std::int64_t kSaved = 20;  ///< The only step with a checkpoint, short of the end.

inline Bytes bytes_of(const char* name, double& value) {
  const auto save = [&value] {
    const auto bytes = std::as_bytes(std::span(&value, 1));
    return std::vector(bytes.begin(), bytes.end());
  };
  return {name, save, [&value](auto bytes) { std::memcpy(&value, bytes.data(), sizeof value); }};
}

struct Shape {
  const char* name = "run";  ///< Null for no store.
  std::int64_t steps = kSteps;
  std::int64_t every_steps = kSaved;
  bool has_image = true;
  MPI_Comm comm = MPI_COMM_WORLD;
};

/// Its state counts its steps, and its image is the sum of the states.
struct Tally {
  explicit Tally(const Folder& folder, const Shape& shape = {})
      : run(shape.comm, options_of(folder, shape)) {
    int rank = 0;
    int size = 0;
    MPI_Comm_rank(shape.comm, &rank);
    MPI_Comm_size(shape.comm, &size);
    field = {.name = "u", .values = u, .grid = {size, 1, 2}, .box = {{rank, 0, 0}, {1, 1, 2}}};
    run.protect(field);
    if (shape.has_image) run.protect(bytes_of("image", image));
    run.no_inputs();
  }
  static Options options_of(const Folder& folder, const Shape& shape) {
    Options options{.steps = shape.steps, .compress = Compress::lossless, .progress = nullptr};
    if (shape.name == nullptr) return options;
    options.checkpoint = {.folder = folder.path / shape.name,
                          .fingerprint = shape.name,
                          .every_steps = shape.every_steps,
                          .copies = 1};
    return options;
  }

  void advance(double source = 1) { u = {u[0] + source, u[1] + source}; }
  void add_term() { image += u[0]; }
  /// Calls `work` in `after_step`, once the term has been added.
  void after_each_step(const std::function<void(std::int64_t)>& work) {
    extend(solver.after_step, work);
  }
  std::int64_t solve() { return solve_all(run, solver); }

  std::array<double, 2> u{};
  double image = 0;
  Field<double> field{};
  Solver solver{.sources = [](std::int64_t) { return std::vector{1.0}; },
                .advance = [this](std::span<const double> sources) { advance(sources[0]); },
                .energy = [this] { return 2 * u[0] * u[0]; },
                .after_step = [this](std::int64_t) { add_term(); }};
  Run run;
};

}  // namespace sbx::test
