/* lines_client.py, in C. */
#include <sbx/spectral.h>
#include <string.h>
#include <unistd.h>

enum { N = 8, STEPS = 20, CELLS = N * N * N };

static char** words;
static MPI_Comm comm;
static sbx_run* run;
static sbx_plan *out, *back;
static double u[CELLS], lines[CELLS], image[CELLS], media[2][CELLS], total;
static double* c = media[0];
static int rank, cells, clock_of_start;

static int has(const char* word) {
  char** each = words;
  while (*each != NULL && strcmp(*each, word) != 0) ++each;
  return *each != NULL;
}

static sbx_status advance(void* context, const double* amplitudes) {
  (void)context;
  (void)amplitudes;
  sbx_check(sbx_exchange(out, u, lines));
  sbx_check(sbx_exchange(back, lines, u));
  for (int i = 0; i < cells; ++i) u[i] *= c[i];
  return SBX_OK;
}

static sbx_status energy(void* context, double* share) {
  (void)context;
  *share = 0;
  for (int i = 0; i < cells; ++i) *share += u[i] * u[i];
  return SBX_OK;
}

static sbx_run* open_run(const char* folder) {
  sbx_options options = sbx_default_options();
  options.steps = STEPS;
  options.compress = SBX_COMPRESS_ALWAYS;
  options.checkpoint_folder = folder;
  options.checkpoint_copies = 1;
  options.progress = NULL;
  sbx_run* opened = NULL;
  sbx_check(sbx_run_create_with_block_tolerance(comm, &options, has("blocks") * 1e-3, &opened));
  return opened;
}

static void transform_a_copy(sbx_box rows) {
  static double copy[2 * CELLS];
  static double spectrum[2 * CELLS];
  sbx_fft* fft = NULL;
  sbx_check(sbx_plan_fft(run, SBX_COMPLEX128, &(sbx_domain){{N, N, N}, {1, 1, 1}, rows}, &fft));
  sbx_check(sbx_fft_forward(fft, copy, spectrum));
}

static void declare(sbx_box rows) {
  const sbx_field field = {
      .name = "u", .type = SBX_FLOAT64, .values = u, .grid = {N, N, N}, .box = rows};
  sbx_check(sbx_protect_field(run, &field));
  if (has("in_space")) sbx_check(sbx_set_in_space(run, "u"));
  const sbx_image sums = {
      .name = "image", .type = SBX_FLOAT64, .values = image, .grid = {N, N, N}, .box = rows};
  if (has("image")) sbx_check(sbx_protect_image(run, &sums));
  if (has("sum")) sbx_check(sbx_protect_memory(run, "total", &total, sizeof total));
  if (has("copy")) sbx_check(sbx_set_per_rank(run, "total", SBX_PER_RANK_COPY));
  if (has("share")) sbx_check(sbx_set_per_rank(run, "total", SBX_PER_RANK_SHARE));
  if (has("clock"))
    sbx_check(sbx_protect_memory(run, "clock", &clock_of_start, sizeof clock_of_start));
  if (has("note")) sbx_check(sbx_set_note(run, "clock"));
  if (has("fft")) transform_a_copy(rows);
  if (has("input")) sbx_check(sbx_input(run, "c", c, cells * sizeof *c));
  if (has("follow")) sbx_check(sbx_follow_input(run, "c", &c, cells * sizeof *c));
  if (has("no_inputs")) sbx_check(sbx_no_inputs(run));
}

static sbx_status note_start(void* context, int64_t steps_done) {
  *(int64_t*)context = steps_done;
  total += has("early");
  return SBX_OK;
}

static sbx_status after_step(void* context, int64_t step) {
  (void)context;
  total += (double)step;
  for (int i = 0; i < cells; ++i) image[i] += (double)(step * (rank * cells + i));
  if (step == 5 && has("edit")) c[cells - 1] += rank;
  if (step == 5 && has("move")) c = media[1];
  if (step == 6 && has("save_next")) sbx_check(sbx_save_next(run));
  if (step != 10) return SBX_OK;
  if (has("for_good")) sbx_check(sbx_end_here(run, SBX_FOR_GOOD));
  if (has("for_now")) sbx_check(sbx_end_here(run, SBX_FOR_NOW));
  return has("fails") ? SBX_HALTED : SBX_OK;
}

static int leave_the_tasks(void) {
  sbx_task task = SBX_NO_TASK;
  for (int64_t n = 0; task != SBX_OUTPUT || n < STEPS - 1;) {
    double share = 0;
    sbx_check(sbx_next(run, &task, &n));
    if (task == SBX_STEP) sbx_check(advance(NULL, NULL));
    if (task != SBX_ENERGY) continue;
    sbx_check(energy(NULL, &share));
    sbx_check(sbx_give_energy(run, share, NULL));
  }
  sbx_run_destroy(run);
  MPI_Finalize();
  return has("fails") ? SBX_HALTED : 0;
}

int main(int argc, char** argv) {
  int threads = 0;
  int in_job = 0;
  int ranks = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &in_job);
  words = argv + 2;
  if (has("join")) sbx_check(sbx_join_job(MPI_COMM_WORLD, SBX_TEAMS_INDEPENDENT));
  char folder[4096];
  snprintf(folder, sizeof folder, "%s%d", argv[1], has("teams") ? in_job : 0);
  comm = has("teams") ? MPI_COMM_SELF : MPI_COMM_WORLD;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &ranks);
  const int first = N * rank / ranks;
  const sbx_box rows = {{first, 0, 0}, {N / ranks, N, N}};
  const sbx_box columns = {{0, first, 0}, {N, N / ranks, N}};
  cells = CELLS / ranks;
  for (int i = 0; i < cells; ++i) {
    u[i] = 1;
    media[0][i] = 0.9;
    media[1][i] = 0.9 + rank;
  }
  total = has("other_start");
  clock_of_start = getpid();

  run = open_run(folder);
  sbx_check(sbx_plan_transpose(run, SBX_FLOAT64, rows, columns, 0, &out));
  sbx_check(sbx_plan_reverse(run, out, 0, &back));
  declare(rows);
  if (has("tasks")) return leave_the_tasks();
  int64_t start = 0;
  sbx_check(sbx_solve(run, &(sbx_solver){.advance = advance,
                                         .energy = energy,
                                         .context = &start,
                                         .before_steps = note_start,
                                         .after_step = after_step}));
  if (has("image")) total = image[cells - 1];
  if (in_job == 0) {
    printf("%d %d %d %d\n", (int)start, (int)sbx_steps_done(run), (int)total,
           (int)sbx_get_statistics(run).lossy_uses);
  }
  sbx_run_destroy(run);
  return MPI_Finalize();
}
