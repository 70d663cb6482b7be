/* Vibrating strings along x. Ranks hold slabs of x, so each step transposes to whole strings and
 * back. Run it with `mpirun -n 4 strings`, or with checkpoints under `sbx run`. */
#include <math.h>
#include <sbx/sbx.h>
#include <stdio.h>

enum { N = 32, STEPS = 200 };

static int64_t size;
static double u[N * N * N], v[N * N * N], force[N * N * N], lines[N * N * N], bent[N * N * N];
static sbx_plan *out, *back;

static void find_force(void) {
  sbx_check(sbx_exchange(out, u, lines));
  for (int64_t i = 0; i < size; ++i) {
    const double neighbours = lines[(i + size / N) % size] + lines[(i + size - size / N) % size];
    bent[i] = 0.25 * neighbours - 0.51 * lines[i];
  }
  sbx_check(sbx_exchange(back, bent, force));
}

static sbx_status step(void* context, int64_t steps_done) {
  (void)context, (void)steps_done;
  find_force();
  for (int64_t i = 0; i < size; ++i) u[i] += v[i] += force[i];
  return SBX_OK;
}

static sbx_status energy(void* context, double* share) {
  (void)context;
  find_force();
  *share = 0;
  for (int64_t i = 0; i < size; ++i) *share += (v[i] * v[i] - (u[i] - v[i]) * force[i]) / 2;
  return SBX_OK;
}

int main(int argc, char** argv) {
  int rank = 0, ranks = 0, threads = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int64_t first = N * rank / ranks, own = N * (rank + 1) / ranks - first;
  const sbx_box rows = {{first, 0, 0}, {own, N, N}}, columns = {{0, first, 0}, {N, own, N}};
  size = own * N * N;
  for (int64_t i = 0; i < size; ++i) {
    const int64_t x = first + i / (N * N);
    u[i] = cos(2 * acos(-1) * x / N) * cos(0.01 * (i % (N * N)));
  }

  sbx_run* run = NULL;
  sbx_options options = sbx_default_options();
  options.steps = STEPS;
  sbx_check(sbx_run_create(MPI_COMM_WORLD, &options, &run));
  sbx_check(sbx_plan_transpose(run, SBX_FLOAT64, rows, columns, 0, &out));
  sbx_check(sbx_plan_reverse(run, out, 0, &back));
  sbx_field field = {.name = "u", .type = SBX_FLOAT64, .values = u, .grid = {N, N, N}, .box = rows};
  sbx_check(sbx_protect_field(run, &field));
  field.name = "v";
  field.values = v;
  sbx_check(sbx_protect_field(run, &field));

  sbx_check(sbx_no_test_steps(run));
  sbx_task task = SBX_NO_TASK;
  for (int64_t done = 0; sbx_check(sbx_next(run, &task, &done)), task != SBX_NO_TASK;) {
    double share = 0;
    if (task == SBX_STEP) step(NULL, done);
    if (task != SBX_ENERGY) continue;
    energy(NULL, &share);
    sbx_check(sbx_give_energy(run, share, NULL));
  }
  sbx_run_destroy(run);
  if (rank == 0) printf("u = %.6f\n", u[0]);
  MPI_Finalize();
}
