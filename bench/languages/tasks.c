#include <sbx/sbx.h>

struct state {
  double *u, *v;
  size_t size;
};

static sbx_status step(void* context, const double* amplitudes) {
  (void)amplitudes;
  const struct state s = *(struct state*)context;
  for (size_t i = 0; i < s.size; ++i) {
    const double old = s.v[i];
    s.v[i] = s.u[i];
    s.u[i] = -old;
  }
  return SBX_OK;
}

static sbx_status energy(void* context, double* share) {
  const struct state s = *(struct state*)context;
  double sum = 0;
  for (size_t i = 0; i < s.size; ++i) sum += s.u[i] * s.u[i] + s.v[i] * s.v[i];
  *share = sum;
  return SBX_OK;
}

void run_c(int by_tasks, int rank, int ranks, int side, int ghosts, int steps, double* u,
           double* v) {
  struct state state = {u, v, (size_t)side * side * (side + 2 * ghosts)};
  sbx_options options = sbx_default_options();
  options.steps = steps;
  options.compress = SBX_COMPRESS_ALWAYS;
  options.progress = NULL;
  sbx_run* run = NULL;
  sbx_check(sbx_run_create(MPI_COMM_WORLD, &options, &run));
  for (int i = 0; i < 2; ++i) {
    const sbx_field field = {.name = i == 0 ? "u" : "v",
                             .type = SBX_FLOAT64,
                             .values = i == 0 ? u : v,
                             .grid = {side * ranks, side, side},
                             .box = {{side * rank, 0, 0}, {side, side, side}}};
    sbx_check(sbx_protect_field_with_halo(run, &field, (sbx_halo){{0, 0, ghosts}, {0, 0, ghosts}}));
  }
  sbx_check(sbx_output_steps(run, 0, NULL, 0));
  if (by_tasks) {
    sbx_check(sbx_plan_tasks(run, &(sbx_task_options){.energy = 1}));
    sbx_task task = SBX_NO_TASK;
    while (sbx_check(sbx_next(run, &task, NULL)), task != SBX_NO_TASK) {
      double share = 0;
      sbx_check(task == SBX_STEP ? step(&state, NULL) : energy(&state, &share));
      if (task == SBX_ENERGY) sbx_check(sbx_give_energy(run, share, NULL));
    }
  } else {
    sbx_check(sbx_solve(run, &(sbx_solver){.advance = step, .energy = energy, .context = &state}));
  }
  sbx_run_destroy(run);
}
