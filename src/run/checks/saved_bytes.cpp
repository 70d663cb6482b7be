#include "run/checks/saved_bytes.hpp"

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <functional>
#include <numeric>
#include <string_view>
#include <thread>

namespace sbx::run {
namespace {

using Buffer = std::vector<std::byte>;

constexpr std::size_t kNumberBytes = 8;
constexpr std::size_t kMostClocks = 4;
/// A clock in whole seconds ticks within these looks.
constexpr int kLooks = 22;
constexpr std::chrono::milliseconds kBetweenLooks(50);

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

/// Whether they differ in no more than so many numbers, in binary or as text.
bool differ_in_at_most(std::size_t numbers, const Buffer& first, const Buffer& second) {
  std::size_t words = 0;
  auto a = text_of(first);
  auto b = text_of(second);
  while (words <= numbers && !(a.empty() && b.empty())) words += take_word(a) != take_word(b);
  if (words <= numbers || first.size() != second.size()) return words <= numbers;
  return std::inner_product(first.begin(), first.end(), second.begin(), std::size_t{0}, std::plus(),
                            std::not_equal_to()) <= numbers * kNumberBytes;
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

}  // namespace

SavedBytes::SavedBytes(const Bytes& item, std::set<std::string>& stepped)
    : item_(&item), stepped_(&stepped), saved_(item.save()) {
  const Buffer again = item.save();
  if (again == saved_) return;
  clock_ = differ_in_at_most(kMostClocks, saved_, again) ? Clock::fine : Clock::everywhere;
}

bool SavedBytes::is_as_saved(const Buffer& now) const {
  if (now == saved_ || clock_ == Clock::everywhere) return true;
  if (clock_ == Clock::fine) return differ_in_at_most(kMostClocks, saved_, now);
  return clock_ == Clock::coarse && differ_in_at_most(1, saved_, now) &&
         is_near(saved_, now, coarse_clock_at_);
}

// A `load` may add, so it is not called for what a clock explains.
bool SavedBytes::is_a_tick(const Buffer& now) {
  const bool is_fine = clock_ == Clock::fine;
  if (stepped_->contains(name()) || !(is_fine || differ_in_at_most(1, saved_, now))) return false;
  for (int look = 0; look < kLooks; ++look) {
    std::this_thread::sleep_for(kBetweenLooks);
    const Buffer later = item_->save();
    if (is_fine && !differ_in_at_most(kMostClocks, now, later)) clock_ = Clock::everywhere;
    if (!is_fine && later != now) {
      clock_ = Clock::coarse;
      coarse_clock_at_ = first_difference(now, later);
    }
    if (is_as_saved(now)) return true;
  }
  stepped_->insert(name());
  return false;
}

SavedBytes::Change SavedBytes::put_back() {
  if (clock_ == Clock::everywhere) return Change::none;
  const Buffer now = item_->save();
  if (is_as_saved(now) || is_a_tick(now)) return Change::none;
  if (!saved_.empty() && item_->load) item_->load(saved_);
  return is_as_saved(item_->save()) ? Change::undone : Change::lasting;
}

}  // namespace sbx::run
