#include "sbx/stream.hpp"

#include "run/access.hpp"
#include "stream/open_stream.hpp"

namespace sbx {

using Kind = stream::Share::Kind;

Stream::Stream(Run& run, const std::filesystem::path& file) {
  const auto open = std::make_shared<stream::OpenStream>(run, file);
  if (checkpoint::Kept* kept = run::checkpointer_of(run).kept()) kept->attach(open->name(), open);
  run::observe(run, open);
  open_ = open;
}

stream::OpenStream& Stream::opened() const {
  if (const auto open = open_.lock()) return *open;
  throw Error(Exit::bad_input, "a stream was used after its run was destroyed");
}

void Stream::append(std::int64_t step, const Data& data) {
  opened().append(step, {Kind::once, data.bytes});
}

void Stream::append_parts(std::int64_t step, const Data& part) {
  opened().append(step, {Kind::parts, part.bytes});
}

void Stream::append_field(std::int64_t step, const Data& values, const Index3& grid, const Box& box,
                          const Halo& halo) {
  opened().append(step,
                  {Kind::field, values.bytes, stream::Region{grid, box, values.value_bytes}, halo});
}

}  // namespace sbx
