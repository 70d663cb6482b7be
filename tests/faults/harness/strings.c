/* Vibrating strings along x in float64, as a client for the fault tests.
 *
 *     strings OUT COMPRESS EVERY_STEPS COPIES DAMPING ODD_DAMPING LOOP TRANSPOSES FINGERPRINT
 *
 * One string has ODD_DAMPING. LOOP is solve, numbered (a step that takes its number), held (the
 * loop of tasks) or own (the same, with no test steps).
 * TRANSPOSES is plans, or for the preload library fftw or fftw_in_place. The states go into a
 * lossless series, from which OUT/states.f64 is written at the end. */
#include <fftw3-mpi.h>
#include <math.h>
#include <sbx/series.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { N = 32, PLANE = N * N, STEPS = 800, FRAME_STEPS = 40, LATE_STEP = 601 };

static const char* out;
static double damping, odd_damping;
static int64_t first, own, size;
static double u[N * PLANE], v[N * PLANE], force[N * PLANE], lines[N * PLANE], bent[N * PLANE];
static sbx_plan *there, *back;
static fftw_plan fftw_there, fftw_back;
static int in_place;
static sbx_run* run;
static sbx_field fields[2];
static sbx_series* series[2];

static const char* in_out(const char* name) {
  static char path[4096];
  (void)snprintf(path, sizeof path, "%s/%s", out, name);
  return path;
}

/* A call on a file that does not exist, at which the probe can hold this process. */
static void mark(const char* moment) { (void)remove(in_out(moment)); }

static void transpose(sbx_plan* plan, fftw_plan fftw, double* from, double* to) {
  if (plan) {
    sbx_check(sbx_exchange(plan, from, to));
    return;
  }
  double* source = in_place ? to : force;
  for (int64_t i = 0; i < size; ++i) source[i] = from[i];
  fftw_mpi_execute_r2r(fftw, source, in_place ? to : lines);
  for (int64_t i = 0; i < size && !in_place; ++i) to[i] = lines[i];
}

/* A plan gives the lines as [x][y][z], and FFTW as [y][x][z]. */
static void find_force(void) {
  const int64_t stride = there ? own * N : N, span = N * stride;
  transpose(there, fftw_there, u, lines);
  for (int64_t i = 0; i < size; ++i) {
    const double* line = lines + i / span * span;
    bent[i] = 0.25 * (line[(i + stride) % span] + line[(i + span - stride) % span]);
    bent[i] -= 0.51 * lines[i];
  }
  transpose(back, fftw_back, bent, force);
}

static sbx_status sources(void* context, int64_t steps_done, double* amplitudes) {
  (void)context;
  amplitudes[0] = steps_done < 60 ? sin(0.3 * (double)steps_done) : 0;
  return SBX_OK;
}

static sbx_status advance(void* context, const double* amplitudes) {
  (void)context;
  find_force();
  if (first == 0) force[PLANE / 2] += amplitudes[0];
  for (int64_t i = 0; i < size; ++i) {
    v[i] = (1 - (i % PLANE == 0 ? odd_damping : damping)) * v[i] + force[i];
    u[i] += v[i];
  }
  return SBX_OK;
}

static sbx_status step(void* context, int64_t steps_done) {
  double amplitude = 0;
  if (steps_done == LATE_STEP) mark("late_step");
  sources(context, steps_done, &amplitude);
  return advance(context, &amplitude);
}

static sbx_status energy(void* context, double* share) {
  (void)context;
  find_force();
  *share = 0;
  for (int64_t i = 0; i < size; ++i) *share += (v[i] * v[i] - (u[i] - v[i]) * force[i]) / 2;
  return SBX_OK;
}

static sbx_status append(void* context, int64_t steps_done) {
  (void)context;
  for (int field = 0; field < 2 && steps_done % FRAME_STEPS == 0; ++field) {
    sbx_check(sbx_series_append(series[field], steps_done, field ? v : u));
    sbx_check(
        sbx_keep(run, &fields[field])); /* It waits for the disks, so few saves are skipped. */
  }
  return SBX_OK;
}

/* Returns a digest of this rank's part. */
static double write_states(void) {
  double digest = 0;
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(MPI_COMM_SELF, in_out("states.f64"), MPI_MODE_CREATE | MPI_MODE_WRONLY,
                MPI_INFO_NULL, &file);
  for (int64_t array = 0; array < 2 * STEPS / FRAME_STEPS; ++array) {
    sbx_check(sbx_series_read(series[array % 2], (array / 2 + 1) * FRAME_STEPS, NULL, bent));
    for (int64_t i = 0; i < size; ++i) digest += (double)(array + i + 1) * bent[i];
    MPI_File_write_at(file, (array * N + first) * PLANE * 8, bent, (int)size, MPI_DOUBLE,
                      MPI_STATUS_IGNORE);
  }
  MPI_File_close(&file);
  return digest;
}

/* It reads its series in the last step's output, and again after the verdict. Both must agree. */
static void take_tasks(int has_tests) {
  sbx_task_options options = sbx_default_task_options();
  options.energy = has_tests;
  if (has_tests) options.source_count = 1;
  if (!has_tests) sbx_check(sbx_no_test_steps(run));
  sbx_check(sbx_plan_tasks(run, &options));
  int has_written = 0;
  double digest = 0;
  sbx_task task = SBX_NO_TASK;
  for (int64_t n = 0; sbx_check(sbx_next(run, &task, &n)), task != SBX_NO_TASK;) {
    double value = 0;
    if (task == SBX_SOURCES) {
      sources(NULL, n, &value);
      sbx_check(sbx_give_sources(run, &value, 1));
    } else if (task == SBX_ENERGY) {
      energy(NULL, &value);
      sbx_check(sbx_give_energy(run, value, NULL));
    } else if (task == SBX_OUTPUT) {
      append(NULL, n);
      has_written = n == STEPS;
      if (has_written) digest = write_states();
    } else if (has_tests) {
      sbx_check(sbx_get_amplitudes(run, &value, 1));
      advance(NULL, &value);
    } else {
      step(NULL, n);
    }
  }
  if (write_states() != digest && has_written) {
    fputs("the series changed after the last step\n", stderr);
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
}

static void take_steps(const char* loop) {
  sbx_check(sbx_no_inputs(run));
  if (!strcmp(loop, "held") || !strcmp(loop, "own")) {
    take_tasks(!strcmp(loop, "held"));
    return;
  }
  sbx_solver solver = {.energy = energy, .advance = advance, .sources = sources, .source_count = 1};
  if (!strcmp(loop, "numbered")) solver = (sbx_solver){.step = step, .energy = energy};
  solver.after_step = append;
  sbx_check(sbx_solve(run, &solver));
  write_states();
}

static void plan(sbx_box rows, const char* transposes) {
  if (!strcmp(transposes, "plans")) {
    const sbx_box columns = {{0, first, 0}, {N, own, N}};
    sbx_check(sbx_plan_transpose(run, SBX_FLOAT64, rows, columns, 0, &there));
    sbx_check(sbx_plan_reverse(run, there, 0, &back));
    return;
  }
  in_place = !strcmp(transposes, "fftw_in_place");
  fftw_mpi_init();
  fftw_back = fftw_there = fftw_mpi_plan_many_transpose(
      N, N, N, FFTW_MPI_DEFAULT_BLOCK, FFTW_MPI_DEFAULT_BLOCK, force, in_place ? force : lines,
      MPI_COMM_WORLD, FFTW_ESTIMATE | FFTW_DESTROY_INPUT | FFTW_UNALIGNED);
}

static void protect(sbx_box rows) {
  const double weight = 0.5;
  for (int i = 0; i < 2; ++i) {
    fields[i] = (sbx_field){.name = i ? "v" : "u",
                            .type = SBX_FLOAT64,
                            .values = i ? v : u,
                            .grid = {N, N, N},
                            .box = rows};
    sbx_field lossy = fields[i];
    lossy.norm = SBX_NORM_ENERGY, lossy.weights = &weight, lossy.weight_count = 1;
    sbx_check(sbx_protect_field(run, &lossy));
    const sbx_series_options frames = {
        .name = i ? "vs" : "us", .type = SBX_FLOAT64, .grid = {N, N, N}, .box = rows};
    sbx_check(sbx_series_create(run, &frames, &series[i]));
  }
}

int main(int argc, char** argv) {
  if (argc != 10) return SBX_BAD_INPUT;
  out = argv[1];
  damping = strtod(argv[5], NULL);
  odd_damping = strtod(argv[6], NULL);
  int rank = 0, ranks = 0;
  mark("before_mpi");
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int64_t block = (N + ranks - 1) / ranks;
  first = rank * block < N ? rank * block : N;
  own = first + block < N ? block : N - first;
  size = own * PLANE;
  for (int64_t i = 0; i < size; ++i) {
    const int64_t x = first + i / PLANE;
    u[i] = cos(6 * acos(-1) * (double)x / N) * cos(0.01 * (double)(i % PLANE));
  }

  sbx_options options = sbx_default_options();
  options.steps = STEPS;
  options.checkpoint_folder = out;
  options.compress = (sbx_compress)strtol(argv[2], NULL, 10);
  options.checkpoint_every_s = 0;
  options.checkpoint_every_steps = strtol(argv[3], NULL, 10);
  options.checkpoint_copies = (int)strtol(argv[4], NULL, 10);
  options.checkpoint_fingerprint = argv[9];
  mark("before_run");
  sbx_check(sbx_run_create(MPI_COMM_WORLD, &options, &run));
  const sbx_box rows = {{first, 0, 0}, {own, N, N}};
  plan(rows, argv[8]);
  protect(rows);
  take_steps(argv[7]);
  sbx_series_destroy(series[0]);
  sbx_series_destroy(series[1]);
  sbx_run_destroy(run);
  mark("after_run");
  MPI_Finalize();
}
