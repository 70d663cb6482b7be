/* A file that follows the run's checkpoints, for C. sbx/stream.hpp describes each call. */
#ifndef SBX_STREAM_H
#define SBX_STREAM_H

#include "sbx/sbx.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct sbx_stream sbx_stream;

/* In place of a step. */
typedef enum sbx_stream_end { SBX_TRAILER = -1, SBX_HEADER } sbx_stream_end;

sbx_status sbx_stream_create(sbx_run* run, const char* file, sbx_stream** stream);
/* Frees the handle, before or after the run. Not collective. */
void sbx_stream_destroy(sbx_stream* stream);

sbx_status sbx_stream_append(sbx_stream* stream, int64_t step, const void* data, size_t bytes);
sbx_status sbx_stream_append_parts(sbx_stream* stream, int64_t step, const void* part,
                                   size_t bytes);
/* `halo` may be null. */
sbx_status sbx_stream_append_field(sbx_stream* stream, int64_t step, const void* values,
                                   size_t value_bytes, const int64_t grid[3], sbx_box box,
                                   const sbx_halo* halo);
/* The same for values that consist of reals of `real_bytes` each, which are tested for NaN if that
 * is 4 or 8. From C11 on, the macro below chooses it by the pointer's type. */
sbx_status sbx_stream_append_reals(sbx_stream* stream, int64_t step, size_t real_bytes,
                                   const void* values, size_t value_bytes, const int64_t grid[3],
                                   sbx_box box, const sbx_halo* halo);

#if defined(__STDC_VERSION__) && __STDC_VERSION__ >= 201112L && !defined(__STDC_NO_COMPLEX__)
/* clang-format off */
#define SBX_POINTERS_TO(real) \
  real*: sizeof(real), const real*: sizeof(real), \
  real _Complex*: sizeof(real), const real _Complex*: sizeof(real)
#define sbx_stream_append_field(stream, step, values, ...) \
  sbx_stream_append_reals(stream, step, \
      _Generic((values), SBX_POINTERS_TO(float), SBX_POINTERS_TO(double), default: 0), \
      values, __VA_ARGS__)
/* clang-format on */
#endif

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif
