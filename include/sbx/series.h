/* A field at many steps under a stated bound, for C. sbx/series.hpp describes each call. */
#ifndef SBX_SERIES_H
#define SBX_SERIES_H

#include "sbx/sbx.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct sbx_series sbx_series;

typedef struct sbx_series_options {
  const char* name;
  sbx_type type;
  int64_t grid[3];
  sbx_box box;   /* This rank's part of each frame. */
  sbx_norm norm; /* Lossless, absolute, relative or L2. */
  double bound;
  double floor;         /* Under L2, a frame counts as at least this share of the largest so far. */
  int copies;           /* 0: as for kept arrays. */
  int64_t memory_bytes; /* For frames that wait to be coded together. 0: the default. */
} sbx_series_options;

sbx_status sbx_series_create(sbx_run* run, const sbx_series_options* options, sbx_series** series);
/* Frees the handle, before or after the run. The frames stay. Not collective. */
void sbx_series_destroy(sbx_series* series);

sbx_status sbx_series_append(sbx_series* series, int64_t step, const void* values);
/* A null `box` is this rank's own. */
sbx_status sbx_series_read(sbx_series* series, int64_t step, const sbx_box* box, void* values);
sbx_status sbx_series_erase(sbx_series* series, int64_t first, int64_t last);

/* Gives the number of frames, and the first `capacity` of their steps, rising. Not collective. */
sbx_status sbx_series_steps(sbx_series* series, int64_t capacity, int64_t steps[], int64_t* count);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif
