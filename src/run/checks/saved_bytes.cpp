#include "run/checks/saved_bytes.hpp"

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <span>
#include <string_view>
#include <thread>

namespace sbx::run {
namespace {

using Stretch = std::span<const std::byte>;

constexpr std::size_t kNumberBytes = 8;
constexpr std::ptrdiff_t kTimeBytes = 32;  ///< As text.
/// A clock in whole seconds ticks within this.
constexpr std::chrono::milliseconds kLongestTick(1100);

/// What is left of both without their common start and end.
struct Difference {
  Stretch a;
  Stretch b;
  std::ptrdiff_t head;

  Difference(Stretch first, Stretch second)
      : a(first), b(second), head(std::ranges::mismatch(a, b).in1 - a.begin()) {
    a = a.subspan(head);
    b = b.subspan(head);
    const auto tail = std::mismatch(a.rbegin(), a.rend(), b.rbegin(), b.rend()).first - a.rbegin();
    a = a.first(a.size() - tail);
    b = b.first(b.size() - tail);
  }

  [[nodiscard]] std::size_t size() const { return std::max(a.size(), b.size()); }

  /// Whether it fits in one number or time, in binary or as text.
  [[nodiscard]] bool is_one_number() const {
    const auto is_numeral = [](std::byte each) {
      return std::string_view("0123456789.:e-").find(static_cast<char>(each)) !=
             std::string_view::npos;
    };
    return size() <= kNumberBytes ||
           (std::ranges::all_of(a, is_numeral) && std::ranges::all_of(b, is_numeral));
  }
};

}  // namespace

SavedBytes::SavedBytes(const Bytes& item, std::set<std::string>& stepped)
    : item_(&item), stepped_(&stepped), saved_(item.save()) {
  find_clock(saved_, item.save());
}

bool SavedBytes::find_clock(const Buffer& first, const Buffer& second) {
  if (first == second) return false;
  const Difference idle(first, second);
  // With several clocks, or with a length or a checksum that follows one, much more changes.
  clock_ = {idle.head, idle.is_one_number() ? 0 : idle.size() + kTimeBytes};
  return true;
}

bool SavedBytes::is_as_saved(const Buffer& now) const {
  if (now == saved_ || !clock_) return now == saved_;
  const Difference since(saved_, now);
  return since.size() <= clock_->reach ||
         (since.is_one_number() && std::abs(since.head - clock_->at) <= kTimeBytes);
}

// A `load` may add, so it is not called for what a slower clock explains.
bool SavedBytes::is_a_tick(const Buffer& now) {
  if (!clock_ && !Difference(saved_, now).is_one_number()) return false;
  if (stepped_->contains(name())) return false;
  std::this_thread::sleep_for(kLongestTick);
  if (find_clock(now, item_->save()) && is_as_saved(now)) return true;
  stepped_->insert(name());
  return false;
}

SavedBytes::Change SavedBytes::put_back() {
  const Buffer now = item_->save();
  if (is_as_saved(now) || is_a_tick(now)) return Change::none;
  if (!saved_.empty() && item_->load) item_->load(saved_);
  return is_as_saved(item_->save()) ? Change::undone : Change::lasting;
}

}  // namespace sbx::run
