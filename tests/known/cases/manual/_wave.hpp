// The strings of examples/strings.cpp, with a source, for the scripts in this folder.
#include <mpi.h>

#include <cmath>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <sbx/sbx.hpp>

using Int = std::int64_t;
using Values = std::vector<double>;
constexpr Int N = 12;
constexpr sbx::Index3 grid{N, N, N};
int rank, ranks;
sbx::Box box;
Int size;

double get(const char* name, double otherwise = 0) {
  return getenv(name) ? atof(getenv(name)) : otherwise;
}
void tell(double value) {
  if (rank == 0) std::printf("told %.17g\n", value);
}
void tell(const Values& values) {
  double sum = 0;
  for (const double value : values) sum += value * value;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  tell(std::sqrt(sum));
}
sbx::Field<double> field(const std::string& name, Values& values) {
  return {.name = name, .values = values, .grid = grid, .box = box};
}

struct Wave {
  Values u = Values(size), v = u, force = u, lines = u, bent = u, shape = u;
  sbx::Layout layout =
      sbx::transpose(MPI_COMM_WORLD, box, {{0, box.origin[0], 0}, {N, box.extent[0], N}});
  sbx::Plan<double> out, back;
  double strength = 1, pitch = 0.3;
  Int onset = 0;

  explicit Wave(sbx::Run& run)
      : out(run.plan<double>(layout)), back(run.plan<double>(sbx::reverse(layout))) {
    for (Int i = 0; i < size; ++i)
      shape[i] = std::cos(2 * M_PI * (box.origin[0] + i / (N * N)) / N + 0.01 * (i % (N * N)));
    run.protect(field("u", u));
    run.protect(field("v", v));
    run.input("shape", shape);
  }
  double wavelet(Int n) const {
    return n < onset || n >= onset + 20 ? 0 : strength * std::sin(pitch * (n - onset + 1));
  }
  void find_force() {
    const Int plane = box.extent[0] * N;
    out.exchange(u, lines);
    for (Int i = 0; i < size; ++i)
      bent[i] =
          (lines[(i + plane) % size] + lines[(i + size - plane) % size]) / 4 - 0.51 * lines[i];
    back.exchange(bent, force);
  }
  void advance(double amplitude) {
    find_force();
    for (Int i = 0; i < size; ++i) u[i] += v[i] += force[i] + amplitude * shape[i];
  }
  double energy() {
    find_force();
    double sum = 0;
    for (Int i = 0; i < size; ++i) sum += v[i] * v[i] - (u[i] - v[i]) * force[i];
    return sum / 2;
  }
  sbx::Solver solver(std::function<void(Int)> after_step = {}) {
    return {.sources = [this](Int n) { return Values{wavelet(n)}; },
            .advance = [this](auto amplitudes) { advance(amplitudes[0]); },
            .energy = [this] { return energy(); },
            .after_step = after_step};
  }
};

void program();

int main(int argc, char** argv) {
  int threads = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  box = {{N * rank / ranks, 0, 0}, {N * (rank + 1) / ranks - N * rank / ranks, N, N}};
  size = sbx::volume(box.extent);
  try {
    program();
  } catch (const sbx::Error& error) {
    std::fprintf(stderr, "sbx: %s\n", error.what());
    sbx::end_job(error.exit());
  }
  MPI_Finalize();
}
