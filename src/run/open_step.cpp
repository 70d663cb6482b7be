#include "run/open_step.hpp"

#include <fmt/format.h>

#include <bit>
#include <utility>

namespace sbx::run {
namespace {

std::uint64_t bit_of(std::size_t array) { return std::uint64_t{1} << array % 64; }

}  // namespace

std::uint64_t OpenStep::changed() {
  if (digests_.empty()) return 0;
  const auto now = state_->digests();
  std::uint64_t arrays = 0;
  for (std::size_t array = 0; array < now.size(); ++array) {
    if (now[array] != digests_[array]) arrays |= bit_of(array);
  }
  return arrays;
}

void OpenStep::after_restore(std::uint64_t saved, const std::map<std::string, double>& rounded) {
  saved_ = saved;
  for (std::size_t array = 0; array < state_->size(); ++array) {
    if (rounded.contains((*state_)[array].item)) saved_ &= ~bit_of(array);
  }
  if (saved_ != 0) digests_ = state_->digests();
}

void OpenStep::before_partners_step() { repeated_ = saved_ & changed(); }

void OpenStep::after_step(std::vector<std::uint64_t> digests) {
  digests_ = std::move(digests);
  if (std::exchange(saved_, 0) == 0) return;
  const std::uint64_t repeated = comm_->all_reduce(repeated_, MPI_BOR);
  if (repeated == 0) return;
  throw Error(Exit::bad_input,
              fmt::format("runs that are stepped in turn cannot resume where they were, since the "
                          "loop changes {} before the turn's first step, and the checkpoint has "
                          "that change already. Call step first, and start all of them over with "
                          "new folders",
                          (*state_)[std::countr_zero(repeated)].item));
}

std::uint64_t OpenStep::to_save() { return comm_->all_reduce(saved_ | changed(), MPI_BOR); }

}  // namespace sbx::run
