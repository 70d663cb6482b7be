/* As loop.cpp, in a loop of tasks with no test steps. */
#include <sbx/stream.h>
#include <stdio.h>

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
  sbx_task_options tasks = sbx_default_task_options();
  tasks.energy = 0;
  sbx_check(sbx_plan_tasks(run, &tasks));
  sbx_check(sbx_no_test_steps(run));
  for (sbx_task task; sbx_check(sbx_next(run, &task, &n)), task != SBX_NO_TASK;) {
    if (task == SBX_STEP) {
      for (int i = 0; i < planes * side * (side + 2); ++i) ++u[i];
      continue;
    }
    char line[32];
    if (output > 0) sbx_check(sbx_stream_append(movie, n, line, sprintf(line, "%d\n", (int)n)));
    if (output > 1)
      sbx_check(sbx_stream_append_field(movie, n, u, sizeof *u, field.grid, field.box, &halo));
  }
  sbx_check(sbx_stream_append_parts(movie, SBX_TRAILER, &rank, sizeof rank));
  sbx_stream_destroy(movie);
  sbx_run_destroy(run);
}
