/* turns_client FOLDER LAST: two runs take turns up to that step. See test_turns.py. */
#include <stdio.h>
#include <stdlib.h>

#include "sbx/sbx.h"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  double values[2] = {0, 0};
  double image = 0;
  int64_t first = 0;
  sbx_run* runs[2];
  for (int i = 0; i < 2; ++i) {
    char folder[4096];
    snprintf(folder, sizeof folder, "%s/%d", argv[1], i);
    sbx_options options = sbx_default_options();
    options.steps = 10;
    options.checkpoint_folder = folder;
    options.checkpoint_fingerprint = folder;
    options.checkpoint_every_steps = 4;
    options.checkpoint_copies = 1;
    options.progress = 0;
    sbx_check(sbx_run_create(MPI_COMM_WORLD, &options, &runs[i]));
    sbx_check(sbx_protect_memory(runs[i], "value", &values[i], sizeof(double)));
    if (i == 1) sbx_check(sbx_protect_memory(runs[i], "image", &image, sizeof image));
    sbx_check(sbx_restore(runs[i], &first));
  }
  sbx_turns* turns = NULL;
  sbx_check(sbx_turns_create(runs[0], NULL, &turns));
  sbx_check(sbx_turns_add(turns, runs[1]));
  int goes_on = 0;
  for (;;) {
    sbx_check(sbx_turns_next(turns, &goes_on));
    if (!goes_on || sbx_steps_done(runs[0]) == strtol(argv[2], NULL, 10)) break;
    for (int i = 0; i < 2; ++i) {
      values[i] += 1;
      sbx_check(sbx_end_step(runs[i], NULL, NULL));
    }
    image += values[0] * values[1];
  }
  sbx_turns_destroy(turns);
  for (int i = 0; i < 2 && !goes_on; ++i) sbx_check(sbx_finish(runs[i]));
  for (int i = 0; i < 2; ++i) sbx_run_destroy(runs[i]);
  printf("%d %d\n", (int)first, (int)image);
  return MPI_Finalize();
}
