#include "run/seal.hpp"

#include <fmt/format.h>

namespace sbx::run {
namespace {

std::string refusal(Seal::When when, bool is_ending, const std::string& name) {
  if (when == Seal::When::restore && is_ending) {
    return fmt::format(
        "{} has changed since the restore, with no step between, so each start would change the "
        "saved result again. Move that work after finish",
        name);
  }
  if (when == Seal::When::restore) {
    return fmt::format(
        "{} has changed between the restore and the first call of step or next, and the "
        "checkpoint may have that change already. Call step first and do that work after it, or do "
        "it only if no "
        "step is done. If that changes what the stored steps mean, start over with new folders",
        name);
  }
  if (when == Seal::When::end_of_loop) {
    return fmt::format(
        "{} has changed since the loop ended, so a later start would change the saved result "
        "again. Move that work after finish. If it belongs to the last step, move it before "
        "end_here, or before the call of step that returns false, and start over with new folders "
        "if a run has been audited, finished or begun since",
        name);
  }
  return fmt::format(
      "{} has changed since the last end_step. If that work follows the loop, move it after "
      "finish. If it follows each step, move it before end_step, and start over with a new folder, "
      "since each checkpoint lacks it{}",
      name,
      when == Seal::When::end_step
          ? ". If it begins a step, test whether the loop is over before it, and call end_here. "
            "After an error, call neither end_here nor finish, and give the same command again"
          : "");
}

}  // namespace

void Seal::take(When when) {
  take_bytes(when);
  for (std::size_t array = 0; array < state_->size(); ++array) add(true, array);
}

void Seal::take_bytes(When when) {
  lift();
  checksums_.clear();
  for (std::size_t item = 0; item < bytes_->size(); ++item) add(false, item);
  when_ = when;
}

void Seal::take_arrays(std::uint64_t arrays) {
  checksums_.clear();
  for (std::size_t array = 0; array < state_->size(); ++array) {
    if ((arrays >> array % 64 & 1) != 0) add(true, array);
  }
  when_ = When::restore;
}

std::set<std::size_t> Seal::unchanged_bytes() const {
  std::set<std::size_t> places;
  for (const auto& [is_array, index, value] : checksums_) {
    if (when_ && !is_array && checksum_of(false, index) == value) places.insert(index);
  }
  return places;
}

void Seal::narrow_to_images_and(const std::set<std::size_t>& bytes) {
  std::erase_if(checksums_, [&](const Checksum& one) {
    return !one.is_array && !(*bytes_)[one.index].image && !bytes.contains(one.index);
  });
}

std::string Seal::why_broken(bool is_ending) const {
  if (!when_) return "";
  // A `save` may be collective, so a rank that finds a change goes on calling them.
  std::string why;
  for (const auto& [is_array, index, value] : checksums_) {
    if (checksum_of(is_array, index) == value || !why.empty()) continue;
    why = refusal(*when_, is_ending, is_array ? (*state_)[index].item : (*bytes_)[index].name);
  }
  return why;
}

void Seal::add(bool is_array, std::size_t index) {
  checksums_.push_back({is_array, index, checksum_of(is_array, index)});
}

std::uint64_t Seal::checksum_of(bool is_array, std::size_t index) const {
  return is_array ? state_->digest(index) : (*bytes_)[index].checksum();
}

}  // namespace sbx::run
