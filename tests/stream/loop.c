/* As loop.cpp, on end_step. */
#include <sbx/stream.h>
#include <stdio.h>

struct rows {
  double* values;
  int count, side;
};

static sbx_status step(void* context, int64_t n) {
  (void)n;
  const struct rows u = *(struct rows*)context;
  for (int i = 0; i < u.count * (u.side + 2); ++i) ++u.values[i];
  return SBX_OK;
}

static sbx_status energy(void* context, double* share) {
  const struct rows u = *(struct rows*)context;
  *share = 0;
  for (int row = 0; row < u.count * (u.side + 2); row += u.side + 2) {
    for (int i = row + 1; i <= row + u.side; ++i) *share += u.values[i] * u.values[i];
  }
  return SBX_OK;
}

void write_c(const char* folder, int rank, int ranks, int planes, int side, int steps, int output,
             double* u) {
  const sbx_field field = {.name = "u",
                           .type = SBX_FLOAT64,
                           .values = u,
                           .grid = {planes * ranks, side, side},
                           .box = {{planes * rank, 0, 0}, {planes, side, side}}};
  const sbx_halo halo = {{0, 0, 1}, {0, 0, 1}};
  sbx_options options = sbx_default_options();
  options.steps = steps;
  options.progress = NULL;
  options.checkpoint_folder = folder;
  sbx_run* run = NULL;
  sbx_stream* movie = NULL;
  int64_t n = 0;
  sbx_check(sbx_run_create(MPI_COMM_WORLD, &options, &run));
  sbx_check(sbx_protect_field_with_halo(run, &field, halo));
  sbx_check(sbx_no_stale_ghosts(run));
  sbx_check(sbx_stream_create(run, "movie", &movie));
  sbx_check(sbx_stream_append(movie, SBX_HEADER, "head\n", 5));
  sbx_check(sbx_restore(run, &n));
  struct rows rows = {u, planes * side, side};
  const sbx_experiment solver = {
      .step = step, .energy = energy, .context = &rows, .last_step = steps};
  sbx_calibration calibration;
  sbx_check(sbx_calibrate(run, &solver, &calibration));
  while (++n <= steps) {
    sbx_check(step(&rows, n - 1));
    char line[32];
    if (output > 0) sbx_check(sbx_stream_append(movie, n, line, sprintf(line, "%d\n", (int)n)));
    if (output > 1)
      sbx_check(sbx_stream_append_field(movie, n, u, sizeof *u, field.grid, field.box, &halo));
    sbx_check(sbx_end_step(run, NULL, NULL));
  }
  sbx_check(sbx_finish(run));
  sbx_check(sbx_stream_append_parts(movie, SBX_TRAILER, &rank, sizeof rank));
  sbx_stream_destroy(movie);
  sbx_run_destroy(run);
}
