#include "stream/header.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstring>
#include <numeric>

namespace sbx::stream {
namespace {

/// A store keeps only reals, so each word of a region's values goes into a `float`.
class Words {
 public:
  explicit Words(Region region)
      : region_(region), word_bytes_(std::gcd(region.value_bytes, std::int64_t{sizeof(float)})) {
    for (Index3* index : {&region_.grid, &region_.box.origin, &region_.box.extent})
      (*index)[2] *= region.value_bytes / word_bytes_;
    words_.resize(volume(region_.box.extent));
  }

  void keep(checkpoint::Kept& kept, const std::string& name, const Buffer& bytes) {
    for (std::size_t i = 0; i < words_.size(); ++i)
      std::memcpy(&words_[i], &bytes[i * word_bytes_], word_bytes_);
    kept.keep(Field<float>{name, words_, region_.grid, region_.box});
  }

  Buffer recall(checkpoint::Kept& kept, const std::string& name) {
    kept.recall(Field<float>{name, words_, region_.grid, region_.box});
    Buffer bytes(words_.size() * word_bytes_);
    for (std::size_t i = 0; i < words_.size(); ++i)
      std::memcpy(&bytes[i * word_bytes_], &words_[i], word_bytes_);
    return bytes;
  }

 private:
  Region region_;
  std::int64_t word_bytes_;
  std::vector<float> words_;
};

/// Rank 0 has it.
Field<double> size_field(const comm::Communicator& comm, const std::string& frame, double& size) {
  const std::int64_t count = comm.rank() == 0 ? 1 : 0;
  return {"sbx.size." + frame, std::span(&size, count), {1, 1, 1}, {{}, {count, count, count}}};
}

}  // namespace

std::int64_t Header::size() const {
  std::int64_t size = 0;
  for (const Frame& frame : frames_) size += frame.size;
  return size;
}

Buffer Header::records() const {
  Buffer records;
  for (std::int64_t offset = 0; const Frame& frame : frames_) {
    add_record(records, offset, {Share::Kind::field, frame.bytes, frame.region});
    offset += frame.size;
  }
  return records;
}

Region Header::line_of(std::int64_t own_bytes) const {
  const auto sizes = comm_->all_gather(own_bytes);
  const std::int64_t before = std::reduce(sizes.begin(), sizes.begin() + comm_->rank());
  return {{1, 1, std::reduce(sizes.begin(), sizes.end())},
          own_bytes > 0 ? Box{{0, 0, before}, {1, 1, own_bytes}} : Box{},
          1};
}

void Header::add(const Share& share, bool is_mine) {
  const std::int64_t own_bytes = is_mine ? size_of(share) : 0;
  Buffer bytes;
  if (is_mine) add_record(bytes, 0, share);  // That drops the ghost cells.
  bytes.erase(bytes.begin(), bytes.end() - own_bytes);
  const std::int64_t size = comm_->all_reduce(own_bytes, MPI_SUM);
  const Region region = share.region
                            ? Region{share.region->grid, own_bytes > 0 ? share.region->box : Box{},
                                     size / volume(share.region->grid)}
                            : line_of(own_bytes);
  frames_.push_back({share.kind, size, region, std::move(bytes)});
}

std::string Header::name_of(const Frame& frame, const std::string& stream,
                            std::int64_t steps) const {
  const std::string shape =
      frame.kind == Share::Kind::once
          ? std::to_string(comm_->all_reduce(steps, MPI_MAX))
          : fmt::format("{}x{}", fmt::join(frame.region.grid, "x"), frame.region.value_bytes);
  return fmt::format("sbx.header.{}.{}.{}", &frame - frames_.data(), shape, stream);
}

void Header::keep(checkpoint::Kept& kept, const std::string& stream, std::int64_t steps) const {
  for (const Frame& frame : frames_) {
    const std::string name = name_of(frame, stream, steps);
    auto size = static_cast<double>(frame.size);
    if (frame.kind == Share::Kind::once) kept.keep(size_field(*comm_, name, size));
    Words(frame.region).keep(kept, name, frame.bytes);
  }
}

void Header::recall(checkpoint::Kept& kept, const std::string& stream, std::int64_t steps) {
  for (Frame& frame : frames_) {
    const std::string name = name_of(frame, stream, steps);
    if (!kept.has_restored(name)) continue;
    if (frame.kind == Share::Kind::once) {
      double size = 0;
      kept.recall(size_field(*comm_, name, size));
      frame.region = line_of(static_cast<std::int64_t>(size));
      frame.size = volume(frame.region.grid);
    }
    frame.bytes = Words(frame.region).recall(kept, name);
  }
}

}  // namespace sbx::stream
