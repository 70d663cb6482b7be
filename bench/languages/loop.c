#include <sbx/spectral.h>

double loop_c(int work, int rank, int ranks, int side, int count, float* from, float* to) {
  const sbx_box rows = {{side * rank, 0, 0}, {side, side * ranks, side}};
  const sbx_box columns = {{0, side * rank, 0}, {side * ranks, side, side}};
  const sbx_domain domain = {{side * ranks, side * ranks, side}, {1, 1, 1}, rows};
  const sbx_term terms[] = {
      {0, 0, 0, SBX_SECOND, 1}, {0, 0, 1, SBX_SECOND, 1}, {0, 0, 2, SBX_SECOND, 1}};
  sbx_options options = sbx_default_options();
  options.steps = count;
  options.compress = SBX_COMPRESS_OFF;
  sbx_run* run = NULL;
  sbx_plan* plan = NULL;
  sbx_fft* fft = NULL;
  sbx_operator* op = NULL;
  sbx_check(sbx_run_create(MPI_COMM_WORLD, &options, &run));
  if (work == 0) {
    sbx_check(sbx_plan_transpose(run, SBX_FLOAT32, rows, columns, 0, &plan));
  } else if (work == 1) {
    sbx_check(sbx_plan_fft(run, SBX_FLOAT32, &domain, &fft));
    sbx_check(sbx_fft_plan_symbol(fft, SBX_LAPLACIAN, 0, 0, &op));
  } else {
    sbx_check(
        sbx_plan_derivatives(run, SBX_FLOAT32, &domain, terms, 3, SBX_METHOD_TRANSPOSES, &op));
  }
  double begin = 0;
  for (int i = 0; i <= count; ++i) {
    if (i == 1) begin = MPI_Wtime();
    sbx_check(work == 0 ? sbx_exchange(plan, from, to)
                        : sbx_apply(op, (const void*[]){from}, (void*[]){to}));
  }
  const double seconds = MPI_Wtime() - begin;
  sbx_run_destroy(run);
  return seconds;
}
