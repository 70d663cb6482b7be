#include "c/stream.hpp"

#include <algorithm>

namespace bindings = sbx::bindings;
using bindings::guarded;
using bindings::memory_at;
using bindings::stream_of;

static_assert(SBX_HEADER == sbx::Stream::kHeader && SBX_TRAILER == sbx::Stream::kTrailer);

sbx_status sbx_stream_create(sbx_run* run, const char* file, sbx_stream** stream) {
  return guarded([&] {
    auto& handle = bindings::required(stream, "the result");
    auto made =
        std::make_unique<sbx::Stream>(bindings::session_of(run).run, bindings::text_of(file));
    handle = reinterpret_cast<sbx_stream*>(made.release());
  });
}

void sbx_stream_destroy(sbx_stream* stream) {
  const std::unique_ptr<sbx::Stream> owned(reinterpret_cast<sbx::Stream*>(stream));
}

sbx_status sbx_stream_append(sbx_stream* stream, int64_t step, const void* data, size_t bytes) {
  return guarded([&] { stream_of(stream).append(step, memory_at(data, bytes)); });
}

sbx_status sbx_stream_append_parts(sbx_stream* stream, int64_t step, const void* part,
                                   size_t bytes) {
  return guarded([&] { stream_of(stream).append_parts(step, memory_at(part, bytes)); });
}

sbx_status sbx_stream_append_field(sbx_stream* stream, int64_t step, const void* values,
                                   size_t value_bytes, const int64_t grid[3], sbx_box box,
                                   const sbx_halo* halo) {
  return sbx_stream_append_reals(stream, step, 0, values, value_bytes, grid, box, halo);
}

sbx_status sbx_stream_append_reals(sbx_stream* stream, int64_t step, size_t real_bytes,
                                   const void* values, size_t value_bytes, const int64_t grid[3],
                                   sbx_box box, const sbx_halo* halo) {
  return guarded([&] {
    const sbx::Box own = bindings::box_of(box);
    const sbx::Halo ghosts = halo != nullptr ? bindings::halo_of(*halo) : sbx::Halo{};
    const auto count =
        std::ranges::min(own.extent) > 0 ? sbx::volume(ghosts.around(own.extent)) : 0;
    sbx::Stream::Data data{memory_at(values, count * value_bytes),
                           static_cast<std::int64_t>(value_bytes)};
    if (real_bytes > 0 && value_bytes % real_bytes == 0)
      data.real_bytes = static_cast<std::int64_t>(real_bytes);
    stream_of(stream).append_field(
        step, data, bindings::index_of(&bindings::required(grid, "the grid")), own, ghosts);
  });
}
