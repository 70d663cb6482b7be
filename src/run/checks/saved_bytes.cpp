#include "run/checks/saved_bytes.hpp"

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <ctime>
#include <string_view>
#include <tuple>
#include <utility>

namespace sbx::run {
namespace {

using Buffer = std::vector<std::byte>;
using Places = SavedBytes::Places;

constexpr std::size_t kNumberBytes = 8;
constexpr std::size_t kMostClocks = 4;
/// A clock in whole seconds ticks within these looks.
constexpr int kLooks = 22;
constexpr std::chrono::milliseconds kBetweenLooks(50);
/// A slower one, as in minutes, does not tick twice within this.
constexpr std::chrono::seconds kUnderATick(30);
/// A carry moves so many more bytes of a binary number.
constexpr std::int64_t kCarryBytes = 2;

std::string_view text_of(const Buffer& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Takes one number or time off the front, or else one byte.
std::string_view take_word(std::string_view& text) {
  const auto word =
      text.substr(0, std::max<std::size_t>(text.find_first_not_of("0123456789.:e-"), 1));
  text.remove_prefix(word.size());
  return word;
}

bool is_binary(const Buffer& bytes) {
  return std::ranges::any_of(text_of(bytes), [](unsigned char byte) { return byte < '\t'; });
}

/// Where they differ, if that is in no more than so many numbers, in binary or as text.
std::optional<Places> differences(std::size_t numbers, const Buffer& first, const Buffer& second) {
  Places words;
  auto a = text_of(first);
  auto b = text_of(second);
  for (std::int64_t word = 1; words.size() <= numbers && !(a.empty() && b.empty()); ++word) {
    if (take_word(a) != take_word(b)) words.insert(-word);
  }
  auto as_text = words.size() <= numbers ? std::optional(words) : std::nullopt;
  if (first.size() != second.size() || (as_text && !is_binary(first))) return as_text;
  Places bytes;
  for (std::size_t place = 0; place < first.size(); ++place) {
    if (first[place] == second[place]) continue;
    if (bytes.size() == numbers * kNumberBytes) return as_text;
    bytes.insert(static_cast<std::int64_t>(place));
  }
  return bytes;
}

bool differ_in_at_most(std::size_t numbers, const Buffer& first, const Buffer& second) {
  return differences(numbers, first, second).has_value();
}

std::ptrdiff_t first_difference(const Buffer& a, const Buffer& b) {
  return std::ranges::mismatch(a, b).in1 - a.begin();
}

/// Whether the first difference is in the number at that place.
bool is_near(const Buffer& a, const Buffer& b, std::ptrdiff_t place) {
  const std::ptrdiff_t at = first_difference(a, b);
  const auto apart = static_cast<std::size_t>(std::abs(at - place));
  auto rest = text_of(a).substr(std::min({at, place, std::ssize(a)}));
  return apart < kNumberBytes / 2 || apart < take_word(rest).size();
}

/// Clocks of the processor's time tick only if it works, in the program and in the kernel.
void work_for(std::chrono::milliseconds time) {
  const auto start = std::chrono::steady_clock::now();
  for (auto now = start; now < start + time; now = std::chrono::steady_clock::now()) {
    if (now > start + time / 2) std::ignore = std::clock();
  }
}

}  // namespace

SavedBytes::SavedBytes(const Bytes& item, std::set<std::string>& stepped)
    : item_(&item), stepped_(&stepped), saved_(item.save()) {
  const Buffer again = item.save();
  if (again == saved_) return;
  clock_ = differ_in_at_most(kMostClocks, saved_, again) ? Clock::fine : Clock::everywhere;
  if (clock_ == Clock::fine) note_ticks(saved_, last_look_ = again);
}

void SavedBytes::note_ticks(const Buffer& before, const Buffer& after) {
  const auto places = differences(kMostClocks, before, after);
  if (!places) clock_ = Clock::everywhere;
  for (const std::int64_t place : places.value_or(Places())) {
    seen_ticking_.insert(place);
    const std::int64_t first = place < 0 ? place : std::max<std::int64_t>(place - kCarryBytes, 0);
    for (auto at = first; at <= (place < 0 ? place : place + kCarryBytes); ++at)
      ticking_.insert(at);
  }
}

std::optional<Places> SavedBytes::beside_clocks(const Buffer& before, const Buffer& after) const {
  auto places = differences(kMostClocks, before, after);
  if (places) std::erase_if(*places, [&](std::int64_t place) { return ticking_.contains(place); });
  return places;
}

bool SavedBytes::is_as_saved(const Buffer& now) const {
  if (now == saved_ || clock_ == Clock::everywhere) return true;
  if (clock_ == Clock::fine) return beside_clocks(saved_, now) == Places();
  return clock_ == Clock::coarse && differ_in_at_most(1, saved_, now) &&
         is_near(saved_, now, coarse_clock_at_);
}

bool SavedBytes::may_be_a_slow_tick(const Buffer& now) {
  if (clock_ != Clock::fine || stepped_->contains(name())) return false;
  const auto places = beside_clocks(std::exchange(last_look_, now), now);
  const auto time = std::chrono::steady_clock::now();
  bool is_slow = places && differ_in_at_most(kMostClocks, saved_, now);
  for (const std::int64_t place : places.value_or(Places())) {
    const auto [last, is_first] = changed_at_.try_emplace(place, time);
    if (!is_first && time - std::exchange(last->second, time) < kUnderATick) is_slow = false;
  }
  return is_slow;
}

bool SavedBytes::look() {
  change_ = Change::none;
  Buffer now = item_->save();
  changed_.reset();
  if (!is_as_saved(now) && !may_be_a_slow_tick(now)) changed_ = std::move(now);
  return changed_.has_value();
}

bool SavedBytes::may_be_a_tick() const {
  return changed_ && !stepped_->contains(name()) &&
         (clock_ == Clock::fine || differ_in_at_most(1, saved_, *changed_));
}

void SavedBytes::watch() {
  const Buffer later = item_->save();
  if (!may_be_a_tick()) return;
  const Buffer& now = changed_.value();
  if (clock_ == Clock::fine) {
    note_ticks(now, later);
  } else if (later != now) {
    clock_ = Clock::coarse;
    coarse_clock_at_ = first_difference(now, later);
  }
  if (is_as_saved(now)) changed_.reset();
}

void SavedBytes::load() {
  if (changed_ && !saved_.empty() && item_->load) item_->load(saved_);
}

// A sum that is doubled may change only in bytes that pass for a clock's carry.
bool SavedBytes::has_added(const Buffer& before, const Buffer& loaded) const {
  const auto moved = differences(kMostClocks, before, loaded).value_or(Places());
  const auto left = differences(kMostClocks, saved_, loaded).value_or(Places());
  const auto stepped = differences(kMostClocks, saved_, before);
  return stepped && std::ranges::any_of(moved, [&](std::int64_t place) {
           return left.contains(place) && !stepped->contains(place) &&
                  !seen_ticking_.contains(place);
         });
}

SavedBytes::Change SavedBytes::judge_load() {
  const Buffer loaded = item_->save();
  const bool was_watched = may_be_a_tick();
  const auto now = std::exchange(changed_, {});
  if (!now) return Change::none;
  if (was_watched && clock_ == Clock::fine && has_added(*now, loaded)) return Change::lasting;
  if (is_as_saved(loaded)) return Change::undone;
  const auto left = clock_ == Clock::fine ? beside_clocks(saved_, loaded) : std::nullopt;
  if (!left) return Change::lasting;
  // What a load leaves alone is no state, but a reading such as the memory in use.
  const auto changed = beside_clocks(saved_, *now);
  if (changed && !std::ranges::includes(*changed, *left)) return Change::lasting;
  note_ticks(saved_, loaded);
  return changed == left ? Change::none : Change::undone;
}

// A `load` may add, so it is not called for what a clock explains.
bool SavedBytes::put_back(std::span<SavedBytes> all, const std::function<bool(bool)>& anywhere) {
  if (!anywhere(std::ranges::count_if(all, &SavedBytes::look) > 0)) return false;
  const auto is_in_doubt = [&] {
    return anywhere(std::ranges::any_of(all, &SavedBytes::may_be_a_tick));
  };
  for (int look = 0; look < kLooks && is_in_doubt(); ++look) {
    work_for(kBetweenLooks);
    for (SavedBytes& saved : all) saved.watch();
  }
  for (SavedBytes& saved : all) saved.load();
  for (SavedBytes& saved : all) {
    saved.change_ = saved.judge_load();
    if (saved.change_ != Change::none) saved.stepped_->insert(saved.name());
  }
  return true;
}

}  // namespace sbx::run
