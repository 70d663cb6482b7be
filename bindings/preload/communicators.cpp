#include "preload/communicators.hpp"

#include "base/checksum.hpp"

namespace sbx::preload {
namespace {

/// A program may use a new tag for every message.
constexpr std::size_t kMostChannels = 1 << 15;

int key = MPI_KEYVAL_INVALID;
std::atomic<std::uint64_t> serials;

int on_free(MPI_Comm /*comm*/, int /*key*/, void* known, void* /*state*/) {
  delete static_cast<Known*>(known);
  return MPI_SUCCESS;
}

}  // namespace

Known::Known() : serial_(++serials) {}

void Known::begin() {
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_free, &key, nullptr);
  of(MPI_COMM_WORLD)->name_ = 1;
}

Known* Known::of(MPI_Comm comm) {
  if (key == MPI_KEYVAL_INVALID || comm == MPI_COMM_NULL) return nullptr;
  Known* known = nullptr;
  int found = 0;
  MPI_Comm_get_attr(comm, key, &known, &found);
  if (found != 0) return known;

  // Two threads may meet a communicator at once.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  MPI_Comm_get_attr(comm, key, &known, &found);
  if (found != 0) return known;
  int inter = 0;
  MPI_Comm_test_inter(comm, &inter);
  known = inter == 0 ? new Known : nullptr;
  MPI_Comm_set_attr(comm, key, known);
  return known;
}

void Known::note_child(MPI_Comm parent, MPI_Comm child) {
  Known* elder = of(parent);
  if (elder == nullptr || elder->name_ == 0) return;
  const std::uint64_t birth = elder->children_++;
  if (Known* known = of(child)) {
    known->name_ = base::checksum(std::as_bytes(std::span(&birth, 1)), elder->name_);
  }
}

std::optional<std::uint64_t> Known::count(Direction direction, int peer, int tag) {
  if (name_ == 0 || peer < 0 || tag < 0) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  if (counts_.size() == kMostChannels && !counts_.contains({peer, tag})) return std::nullopt;
  return counts_[{peer, tag}].at(static_cast<std::size_t>(direction))++;
}

}  // namespace sbx::preload
