/* A plain FFTW-MPI program that knows nothing of sbx: leapfrog on a wave equation with a varying
 * speed, at 0.85 of the stable step, from a box filled with waves down to 3 points a wavelength.
 * Usage: fftw_wave N STEPS FILE [in-place]. It writes the last field and prints the loop's time.
 * With UNDER_RUN it also has the few lines that give its steps to a Run. */
#include <complex.h>
#include <fftw3-mpi.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

#ifdef UNDER_RUN
#include <sbx/sbx.h>
#endif

#ifdef SINGLE
typedef float real;
#define FFTW(name) fftwf_##name
#else
typedef double real;
#define FFTW(name) fftw_##name
#endif

static const double pi = 3.14159265358979323846;
static ptrdiff_t n, half, planes, first_plane, rows, first_row, size, modes;
static real *u, *v, *work, *k2, *c2_dt2;
static FFTW(complex) * spectrum;
static FFTW(plan) forward, backward;

static double wavenumber(ptrdiff_t i) { return 2 * pi * (i <= n / 2 ? i : i - n) / n; }

/* At each place of the transposed spectrum, [y][x][z]. */
static void fill_wavenumbers(void) {
  k2 = FFTW(alloc_real)(rows * n * half + 1);
  for (ptrdiff_t i = 0; i < rows * n * half; ++i) {
    k2[i] = pow(wavenumber(first_row + i / half / n), 2) + pow(wavenumber(i / half % n), 2) +
            pow(wavenumber(i % half), 2);
  }
}

/* The speed runs from 1 to 3, in layers that bend. */
static void fill_courant_numbers(void) {
  c2_dt2 = FFTW(alloc_real)(planes * n * 2 * half + 1);
  const double dt = 0.85 * 2 / (3 * pi * sqrt(3));
  for (ptrdiff_t i = 0; i < planes * n * 2 * half; ++i) {
    const ptrdiff_t x = first_plane + i / (2 * half) / n, z = i % (2 * half);
    c2_dt2[i] = pow((2 + sin(2 * pi * z / n + sin(2 * pi * x / n))) * dt, 2);
  }
}

static void write_field(const char* path) {
  const ptrdiff_t plane_bytes = n * 2 * half * sizeof(real);
  MPI_File file;
  MPI_File_open(MPI_COMM_SELF, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_File_write_at(file, first_plane * plane_bytes, u, planes * plane_bytes, MPI_BYTE,
                    MPI_STATUS_IGNORE);
  MPI_File_close(&file);
}

/* Leaves it in `work`. */
static void find_laplacian(void) {
  const real scale = -1.0 / (n * n * n);
  for (ptrdiff_t i = 0; i < size; ++i) work[i] = u[i];
  FFTW(execute)(forward);
  for (ptrdiff_t i = 0; i < modes; ++i) spectrum[i] *= scale * k2[i];
  FFTW(execute)(backward);
}

static void advance(void) {
  find_laplacian();
  for (ptrdiff_t row = 0; row < size; row += 2 * half) {
    for (ptrdiff_t i = row; i < row + n; ++i) u[i] += v[i] += c2_dt2[i] * work[i];
  }
}

#ifdef UNDER_RUN
static sbx_status step(void* context, const double* amplitudes) {
  (void)context, (void)amplitudes;
  advance();
  return SBX_OK;
}

static sbx_status energy(void* context, double* share) {
  (void)context;
  find_laplacian();
  *share = 0;
  for (ptrdiff_t row = 0; row < size; row += 2 * half) {
    for (ptrdiff_t i = row; i < row + n; ++i) {
      *share += ((double)v[i] * v[i] / c2_dt2[i] - (double)(u[i] - v[i]) * work[i]) / 2;
    }
  }
  return SBX_OK;
}

static void take_steps(int steps) {
  sbx_run* run = NULL;
  sbx_options options = sbx_default_options();
  options.steps = 50000;
  if (getenv("WAVE_ALWAYS")) options.compress = SBX_COMPRESS_ALWAYS;
  sbx_check(sbx_run_create(MPI_COMM_WORLD, &options, &run));
  sbx_field field = {.name = "u",
                     .type = sizeof(real) == 4 ? SBX_FLOAT32 : SBX_FLOAT64,
                     .values = u,
                     .grid = {n, n, 2 * half},
                     .box = {{first_plane, 0, 0}, {planes, n, 2 * half}}};
  sbx_check(sbx_protect_field(run, &field));
  field.name = "v", field.values = v;
  sbx_check(sbx_protect_field(run, &field));
  sbx_check(sbx_solve(run, &(sbx_solver){.advance = step, .energy = energy, .last_step = steps}));
  const sbx_statistics seen = sbx_get_statistics(run);
  if (first_plane == 0 && planes > 0) {
    printf("the run: %.2fx smaller, estimate %.2g, checks %.2f s\n",
           (double)seen.bytes_raw / fmax(seen.bytes_sent, 1), seen.error_estimate, seen.checks_s);
  }
  sbx_run_destroy(run);
}
#else
static void take_steps(int steps) {
  while (steps-- > 0) advance();
}
#endif

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  FFTW(mpi_init)();
  if (argc < 4) MPI_Abort(MPI_COMM_WORLD, 64);
  n = atoi(argv[1]), half = n / 2 + 1;
  const ptrdiff_t room = FFTW(mpi_local_size_3d_transposed)(n, n, half, MPI_COMM_WORLD, &planes,
                                                            &first_plane, &rows, &first_row);
  size = planes * n * 2 * half, modes = rows * n * half;
  u = calloc(size + 1, sizeof(real)), v = calloc(size + 1, sizeof(real));
  work = FFTW(alloc_real)(2 * room);
  fill_wavenumbers();
  fill_courant_numbers();
  spectrum = argc > 4 ? (FFTW(complex)*)work : FFTW(alloc_complex)(room);
  const unsigned flags = FFTW_ESTIMATE | FFTW_DESTROY_INPUT;
  forward = FFTW(mpi_plan_dft_r2c_3d)(n, n, n, work, spectrum, MPI_COMM_WORLD,
                                      flags | FFTW_MPI_TRANSPOSED_OUT);
  backward = FFTW(mpi_plan_dft_c2r_3d)(n, n, n, spectrum, work, MPI_COMM_WORLD,
                                       flags | FFTW_MPI_TRANSPOSED_IN);

  /* Waves shorten threefold in the slowest layer, so they start at 9 points a wavelength. */
  srand(1 + first_plane);
  for (ptrdiff_t i = 0; i < size; ++i) work[i] = (real)((double)rand() / RAND_MAX - 0.5);
  FFTW(execute)(forward);
  for (ptrdiff_t i = 0; i < modes; ++i) spectrum[i] *= k2[i] < pow(2 * pi / 9, 2) ? 1.0 / n : 0;
  FFTW(execute)(backward);
  for (ptrdiff_t i = 0; i < size; ++i) u[i] = i % (2 * half) < n ? work[i] : 0;

  const double begin = MPI_Wtime();
  take_steps(atoi(argv[2]));
  MPI_Barrier(MPI_COMM_WORLD);
  if (first_plane == 0 && planes > 0) printf("seconds %.6f\n", MPI_Wtime() - begin);

  write_field(argv[3]);
  FFTW(destroy_plan)(forward); /* The other is left to MPI_Finalize, as many programs leave all. */
  free(u), free(v);
  MPI_Finalize();
}
