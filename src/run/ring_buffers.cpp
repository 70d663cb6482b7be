#include "run/ring_buffers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/serial.hpp"

namespace sbx::run {
namespace {

using Serial = base::Serial<base::Integers::fixed>;

constexpr std::uint8_t kFormatVersion = 1;
constexpr std::int64_t kLargestRing = 64;
/// A solver that makes new arrays has its first one kept alive for so many steps.
constexpr std::int64_t kStepsHeld = 6;

std::string refusal(const std::string& item, std::int64_t size) {
  return fmt::format(
      "the buffer of {} depends on the step's number, as in ring[n % {}], but sbx restored it "
      "before the program knew that number, and so into another buffer. Count the steps since "
      "the restore in its place, or rotate the buffers themselves",
      item, size);
}

/// Whether `offset` is that of the ring's `slot`. On other ranks the buffers have another size, so
/// those that lie side by side are also counted in buffers, of which the present ones have `bytes`.
bool is_at(std::span<const std::uint64_t> ring, std::size_t slot, std::uint64_t offset,
           std::size_t bytes) {
  std::int64_t stride = 0;
  for (const std::uint64_t each : ring) stride = std::gcd(stride, static_cast<std::int64_t>(each));
  return offset == ring[slot] ||
         (stride > 0 && offset == static_cast<std::int64_t>(ring[slot]) / stride * bytes);
}

}  // namespace

Bytes RingBuffers::item(bool is_untested) {
  int follows = 0;
  for (std::size_t array = 0; array < state_->size(); ++array) {
    if (std::visit([](const auto& values) { return values.moves(); }, (*state_)[array].array))
      follows = 1;
  }
  is_saved_ = is_untested && comm_->all_reduce(follows, MPI_MAX) > 0;
  const std::function save = [this] {
    std::vector<std::byte> bytes;
    base::ByteWriter out(bytes);
    out.put(kFormatVersion);
    Serial::write(out, stored_);
    return bytes;
  };
  // On fewer ranks, each is the heir of several.
  const auto load = [this](std::span<const std::byte> bytes) {
    base::ByteReader in(bytes, "places");
    if (in.get<std::uint8_t>() != kFormatVersion) in.fail("a newer sbx wrote it");
    StoredRings read;
    Serial::read(in, read);
    in.expect_end();
    stored_.spared_initial_arrays |= read.spared_initial_arrays;
    if (std::ranges::all_of(stored_.rings, [](const auto& ring) { return ring.empty(); }))
      stored_.rings = std::move(read.rings);
  };
  return {"sbx.places", is_saved_ ? save : nullptr, load};
}

std::uint64_t RingBuffers::address_of(std::size_t array) const {
  return reinterpret_cast<std::uintptr_t>(state_->memory(array).data());
}

void RingBuffers::begin(std::int64_t steps_done) {
  if (!is_saved_) return;
  first_step_ = steps_done;
  stored_.rings.resize(state_->size());
  const auto digests = state_->digests();
  for (std::size_t array = 0; array < state_->size(); ++array) {
    const std::uint64_t address = address_of(array);
    tracks_.push_back({{address}, digests[array], state_->hold(array)});
  }
}

// A program may know all this, and copy the restored values to their slots. Arrays of zeros are
// alike anyway.
void RingBuffers::note_moved_values(std::span<const std::uint64_t> digests) {
  for (std::size_t array = 0; array < tracks_.size(); ++array) {
    const auto memory = state_->memory(array);
    const auto is_set = [](std::byte byte) { return byte != std::byte{}; };
    if (stored_.rings[array].size() < 2 || std::ranges::none_of(memory, is_set)) continue;
    has_moved_values_ |= std::ranges::any_of(tracks_, [&](const Track& track) {
      return track.restored_digest == digests[array] && track.addresses[0] != address_of(array);
    });
  }
}

// The buffers need not lie as far apart as in the last start. So a return to the first one is
// waited for, if there is time.
void RingBuffers::require_turns_by_steps(bool is_last_chance) const {
  std::string why;
  for (std::size_t array = 0; array < tracks_.size() && !has_moved_values_; ++array) {
    const auto& ring = stored_.rings[array];
    const std::int64_t size = std::ssize(ring);
    if (steps_ >= size || first_step_ % size == 0 || state_->memory(array).empty()) continue;
    const std::uint64_t offset = address_of(array) - tracks_[array].addresses[0];
    // With no step, no buffers have rotated.
    const bool goes_by_number =
        (steps_ == 0 && offset != 0) ||
        is_at(ring, (first_step_ + steps_) % size, offset, state_->memory(array).size());
    if (!goes_by_number || (offset != 0 && !is_last_chance)) continue;
    why = refusal((*state_)[array].item, size);
  }
  comm_->refuse_together(why);
}

void RingBuffers::follow(std::size_t array) {
  Track& track = tracks_[array];
  auto& addresses = track.addresses;
  auto& ring = stored_.rings[array];
  if (steps_ > kStepsHeld) track.holder.reset();
  if (track.is_broken || state_->memory(array).empty()) return;
  const std::uint64_t address = address_of(array);
  if (track.is_closed) {
    track.is_broken = address != addresses[steps_ % addresses.size()];
  } else if (address == addresses[0]) {
    track.is_closed = true;
    if (first_step_ % steps_ != 0) return;
    ring.clear();
    for (const std::uint64_t slot : addresses) ring.push_back(slot - address);
  } else {
    track.is_broken = steps_ == kLargestRing || std::ranges::count(addresses, address) > 0;
    addresses.push_back(address);
  }
  if (track.is_broken) ring.clear();
}

void RingBuffers::after_step(std::int64_t steps_done) {
  if (steps_done != first_step_ + ++steps_) lose_track();  // It is a second pass.
  if (tracks_.empty()) return;
  if (first_step_ > 0 && steps_ < kLargestRing) {
    if (steps_ == 1) note_moved_values(state_->digests());
    require_turns_by_steps(false);
  }
  for (std::size_t array = 0; array < tracks_.size(); ++array) follow(array);
}

void RingBuffers::before_finish() {
  if (!tracks_.empty() && first_step_ > 0 && steps_ < kLargestRing) {
    if (steps_ == 0) note_moved_values(state_->digests());
    require_turns_by_steps(true);
  }
  lose_track();
}

}  // namespace sbx::run
