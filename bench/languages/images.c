#include <sbx/sbx.h>

static float *u, *lines, *image;
static size_t size;
static sbx_plan *out, *back;

static sbx_status advance(void* context, const double* amplitudes) {
  (void)context;
  (void)amplitudes;
  sbx_check(sbx_exchange(out, u, lines));
  for (size_t i = 0; i < size; ++i) lines[i] -= 0.01F * lines[i] * lines[i] * lines[i];
  return sbx_exchange(back, lines, u);
}

static sbx_status energy(void* context, double* share) {
  (void)context;
  *share = 0;
  for (size_t i = 0; i < size; ++i) *share += u[i] * u[i];
  return SBX_OK;
}

static sbx_status add_term(void* context, int64_t steps_done) {
  (void)context;
  (void)steps_done;
  for (size_t i = 0; i < size; ++i) image[i] += u[i];
  return SBX_OK;
}

void image_c(const char* folder, int protects, double block_tolerance, int rank, int ranks,
             int side, int steps, float* arrays) {
  const int64_t part = side / ranks;
  const sbx_box rows = {{part * rank, 0, 0}, {part, side, side}};
  const sbx_box columns = {{0, part * rank, 0}, {side, part, side}};
  size = part * side * side;
  u = arrays;
  lines = u + size;
  image = lines + size;
  sbx_options options = sbx_default_options();
  options.steps = steps;
  options.checkpoint_folder = folder;
  options.checkpoint_copies = 1;
  options.progress = NULL;
  sbx_run* run = NULL;
  sbx_check(sbx_run_create_with_block_tolerance(MPI_COMM_WORLD, &options, block_tolerance, &run));
  sbx_check(sbx_plan_transpose(run, SBX_FLOAT32, rows, columns, 0, &out));
  sbx_check(sbx_plan_reverse(run, out, 0, &back));
  const sbx_field field = {
      .name = "u", .type = SBX_FLOAT32, .values = u, .grid = {side, side, side}, .box = rows};
  const sbx_image sums = {"image", SBX_FLOAT32, image, {side, side, side}, rows, 0};
  sbx_check(sbx_protect_field(run, &field));
  if (protects) sbx_check(sbx_protect_image(run, &sums));
  sbx_check(
      sbx_solve(run, &(sbx_solver){.advance = advance, .energy = energy, .after_step = add_term}));
  sbx_run_destroy(run);
}
