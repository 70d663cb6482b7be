#include "sbx/stream.hpp"

#include "base/life.hpp"
#include "run/access.hpp"
#include "stream/open_stream.hpp"

namespace sbx {
namespace {

using Kind = stream::Share::Kind;

/// A program may put its reals into its file's byte order.
constexpr bool kMayBeSwapped = true;

/// It has no values unless `data` consists of reals of this type.
template <class T>
Field<T> reals_of(const std::string& name, const Stream::Data& data, Box box, Halo halo) {
  if (data.real_bytes != sizeof(T)) return {.name = name, .values = {}};
  for (Index3* counts : {&box.extent, &halo.before, &halo.after})
    counts->back() *= data.value_bytes / data.real_bytes;
  const auto bytes = data.native.empty() ? data.bytes : data.native;
  // A field's span is mutable only for a restore.
  const std::span values(const_cast<T*>(reinterpret_cast<const T*>(bytes.data())),
                         bytes.size() / sizeof(T));
  return {.name = name, .values = values, .box = box, .halo = halo};
}

}  // namespace

Stream::Stream(Run& run, const std::filesystem::path& file) {
  const WorkScope own(Work::own);
  const auto open = std::make_shared<stream::OpenStream>(run, file);
  stream::OpenStream::attach(open);
  run::observe(run, open);
  open_ = open;
  require_no_nan_ = [&results = run::finite_results_of(run), name = file.filename().string()](
                        const Data& data, const Box& box, const Halo& halo) {
    data.real_bytes == sizeof(float)
        ? results.require_no_nan(reals_of<float>(name, data, box, halo), kMayBeSwapped)
        : results.require_no_nan(reals_of<double>(name, data, box, halo), kMayBeSwapped);
  };
}

stream::OpenStream& Stream::opened() const {
  if (const auto open = open_.lock()) return *open;
  throw Error(Exit::bad_input, "a stream was used after its run was destroyed");
}

void Stream::append(std::int64_t step, const Data& data) {
  const WorkScope own(Work::own);
  opened().append(step, {Kind::once, data.bytes});
}

void Stream::append_parts(std::int64_t step, const Data& part) {
  const WorkScope own(Work::own);
  opened().append(step, {Kind::parts, part.bytes});
}

void Stream::append_field(std::int64_t step, const Data& values, const Index3& grid, const Box& box,
                          const Halo& halo) {
  const WorkScope own(Work::own);
  stream::OpenStream& open = opened();
  require_no_nan_(values, box, halo);
  open.append(step,
              {Kind::field, values.bytes, stream::Region{grid, box, values.value_bytes}, halo});
}

}  // namespace sbx
