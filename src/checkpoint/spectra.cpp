#include "checkpoint/spectra.hpp"

#include <algorithm>

namespace sbx::checkpoint {

// The real and the imaginary parts may be arrays of their own.
bool has_size_of(const SpectrumLayout& layout, const Box& box) {
  const auto values = volume(box.extent);
  return layout.size == 0 ? values == 0 : values > 0 && values % layout.size == 0;
}

bool lies_on_nodes(const SpectrumLayout& layout, const Item& item, const Box& box) {
  if (volume(box.extent) == 0) return volume(layout.box.extent) == 0;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto parts = item.grid[axis] / layout.grid[axis];
    if (item.grid[axis] != parts * layout.grid[axis] ||
        box.origin[axis] != parts * layout.box.origin[axis] ||
        box.extent[axis] != parts * layout.box.extent[axis]) {
      return false;
    }
  }
  return true;
}

void Spectra::note_planned(std::uint64_t digest) {
  if (place_of(digest) == planned_.size()) planned_.push_back(digest);
}

void Spectra::note_restored(std::vector<std::uint64_t> digests, bool from_other_ranks) {
  restored_ = std::move(digests);
  from_other_ranks_ = from_other_ranks;
}

std::size_t Spectra::place_of(std::uint64_t digest) const {
  return std::ranges::find(planned_, digest) - planned_.begin();
}

// A checkpoint does not list the FFTs that were planned after it, and those of 0.3 list none.
bool Spectra::is_intact(std::uint64_t digest) const {
  return std::ranges::count(restored_, digest) > 0 ||
         (place_of(digest) >= restored_.size() && !from_other_ranks_);
}

std::vector<std::uint64_t> Spectra::to_save() const {
  auto digests = restored_;
  for (std::size_t place = 0; place < planned_.size(); ++place) {
    const std::uint64_t digest = planned_[place];
    if (std::ranges::count(restored_, digest) > 0) continue;
    digests.resize(std::max(digests.size(), place + 1));
    digests[place] = is_intact(digest) ? digest : 0;
  }
  return digests;
}

}  // namespace sbx::checkpoint
