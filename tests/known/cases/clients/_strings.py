"""A C solver for the preload library. A script gives the C text of `extra(n)`, which each step calls first."""
from _job import build

SOURCE = r'''
#include <math.h>
#include <sbx/sbx.h>
#include <stdlib.h>
#include <string.h>
enum { RANKS = 2, PLANES = 8, PLANE = 256, CELLS = PLANES * PLANE, BLOCK = CELLS / RANKS, ROW = PLANE / RANKS };
static double u[CELLS], v[CELLS], f[CELLS], lines[CELLS], bent[CELLS], plain[CELLS];
static int rank, trigger;
EXTRA
static void force(void) {
  MPI_Alltoall(u, BLOCK, MPI_DOUBLE, lines, BLOCK, MPI_DOUBLE, MPI_COMM_WORLD);
  for (int i = 0; i < CELLS; ++i)
    bent[i] = 0.25 * (lines[(i + ROW) % CELLS] + lines[(i + CELLS - ROW) % CELLS]) - 0.51 * lines[i];
  MPI_Alltoall(bent, BLOCK, MPI_DOUBLE, f, BLOCK, MPI_DOUBLE, MPI_COMM_WORLD);
}
static sbx_status step(void* context, int64_t n) {
  extra(n);
  force();
  for (int i = 0; i < CELLS; ++i) u[i] += v[i] += f[i];
  return SBX_OK;
}
static sbx_status energy(void* context, double* share) {
  force();
  *share = 0;
  for (int i = 0; i < CELLS; ++i) *share += (v[i] * v[i] - (u[i] - v[i]) * f[i]) / 2;
  return SBX_OK;
}
static void begin(void) {
  for (int i = 0; i < CELLS; ++i) u[i] = sin(0.1 * i + rank), v[i] = 0;
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sbx_options options = sbx_default_options();
  trigger = atoi(argv[1]), options.steps = atoi(argv[2]), options.checkpoint_folder = argv[3];
  if (!strcmp(argv[3], "lossless")) options.compress = SBX_COMPRESS_LOSSLESS;
  if (!strcmp(argv[3], "always")) options.compress = SBX_COMPRESS_ALWAYS;
  begin();
  for (int n = 0; n < options.steps; ++n) step(NULL, n);
  memcpy(plain, v, sizeof v);
  begin();
  sbx_run* run;
  sbx_check(sbx_run_create(MPI_COMM_WORLD, &options, &run));
  const sbx_box box = {{rank * PLANES, 0, 0}, {PLANES, 1, PLANE}};
  sbx_check(sbx_protect_field(run, &(sbx_field){"u", SBX_FLOAT64, u, {RANKS * PLANES, 1, PLANE}, box}));
  sbx_check(sbx_protect_field(run, &(sbx_field){"v", SBX_FLOAT64, v, {RANKS * PLANES, 1, PLANE}, box}));
  sbx_check(sbx_solve(run, &(sbx_solver){.step = step, .energy = energy}));
  sbx_run_destroy(run);
  double sums[2] = {0};
  for (int i = 0; i < CELLS; ++i) sums[0] += pow(v[i] - plain[i], 2), sums[1] += pow(plain[i], 2);
  MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("result %g\n", sqrt(sums[0] / sums[1]));
  MPI_Finalize();
}
'''


def strings(extra):
    """The program takes `trigger`, the steps, and the value of `compress`."""
    return build(SOURCE.replace("EXTRA", extra), "c", "$(pkg-config --cflags --libs sbx)")
