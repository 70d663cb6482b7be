#!/usr/bin/python3
"""A step runs a small FFTW-MPI transform, 9 x 9 on four ranks, and then the usual two on its grid. FFTW gives the last
rank no part of the small one. With the preload library, the run must end, with the answer of the
plain program. The control's small transform is 12 x 12, of which each rank has a part."""
from _job import CONTROL, PRELOAD, build, end, run

SOURCE = r'''
#include <complex.h>
#include <fftw3-mpi.h>
#include <math.h>
#include <sbx/sbx.h>
#include <stdlib.h>
#include <string.h>
enum { N = 24, CELLS = N / 4 * N * N };
static double u[CELLS], v[CELLS], f[CELLS], plain[CELLS];
static fftw_complex work[CELLS], patch[CELLS];
static fftw_plan forward, backward, small;
static int rank, first;
static double k2(int i) { return pow(2 * M_PI * fmin(i, N - i) / N, 2); }
static void force(void) {
  for (int i = 0; i < CELLS; ++i) work[i] = u[i];
  fftw_execute(forward);
  for (int i = 0; i < CELLS; ++i) work[i] *= -(k2(first + i / N / N) + k2(i / N % N) + k2(i % N) + 0.01);
  fftw_execute(backward);
  for (int i = 0; i < CELLS; ++i) f[i] = 0.05 * creal(work[i]) / N / N / N;
}
static sbx_status advance(void* context, const double* amplitudes) {
  for (int i = 0; i < CELLS; ++i) patch[i] = u[i];
  fftw_execute(small);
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
  for (int i = 0; i < CELLS; ++i)
    v[i] = 0, u[i] = exp(-(pow(first + i / N / N - 11, 2) + pow(i / N % N - 12, 2) + pow(i % N - 13, 2)) / 6);
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  fftw_mpi_init();
  MPI_Comm all = MPI_COMM_WORLD;
  MPI_Comm_rank(all, &rank);
  first = N / 4 * rank;
  small = fftw_mpi_plan_dft_2d(atoi(argv[1]), atoi(argv[1]), patch, patch, all, -1, FFTW_ESTIMATE | FFTW_MPI_TRANSPOSED_OUT);
  forward = fftw_mpi_plan_dft_3d(N, N, N, work, work, all, -1, FFTW_ESTIMATE | FFTW_MPI_TRANSPOSED_OUT);
  backward = fftw_mpi_plan_dft_3d(N, N, N, work, work, all, 1, FFTW_ESTIMATE | FFTW_MPI_TRANSPOSED_IN);
  sbx_options options = sbx_default_options();
  options.steps = 50, options.compress = SBX_COMPRESS_ALWAYS, options.checkpoint_folder = "out";
  begin();
  for (int n = 0; n < options.steps; ++n) advance(NULL, NULL);
  memcpy(plain, v, sizeof v);
  if (rank == 0) puts("the plain steps have ended"), fflush(stdout);

  begin();
  sbx_run* run;
  sbx_check(sbx_run_create(all, &options, &run));
  const sbx_box box = {{first, 0, 0}, {N / 4, N, N}};
  sbx_check(sbx_protect_field(run, &(sbx_field){"u", SBX_FLOAT64, u, {N, N, N}, box}));
  sbx_check(sbx_protect_field(run, &(sbx_field){"v", SBX_FLOAT64, v, {N, N, N}, box}));
  sbx_check(sbx_solve(run, &(sbx_solver){.advance = advance, .energy = energy}));
  sbx_run_destroy(run);
  double sums[2] = {0};
  for (int i = 0; i < CELLS; ++i) sums[0] += pow(v[i] - plain[i], 2), sums[1] += pow(plain[i], 2);
  MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_DOUBLE, MPI_SUM, all);
  if (rank == 0) printf("result %g\n", sqrt(sums[0] / sums[1]));
  MPI_Finalize();
}
'''
program = build(SOURCE, "c", "$(pkg-config --cflags --libs sbx) -lfftw3_mpi -lfftw3")
code, result = run(program, 4, 12 if CONTROL else 9, seconds=25, LD_PRELOAD=PRELOAD)
end(code == 0 and result[0] < 2e-3, "hung for 25 s" if code == 124 else f"exit {code}, error {result}")
