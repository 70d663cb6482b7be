#include "python/initial_arrays.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace sbx::python {
namespace {

/// By then a solver has passed an initial array through all its levels, and sbx has let go of it.
constexpr std::int64_t kStepsToLeave = 8;
/// An array's bit, this much higher, says that the program has dropped it.
constexpr int kDropped = 32;

py::array array_in(const py::list& latest) { return py::reinterpret_borrow<py::array>(latest[0]); }

std::span<const std::byte> memory_of(const py::array& array) {
  return {static_cast<const std::byte*>(array.data()), static_cast<std::size_t>(array.nbytes())};
}

py::array owner_of(py::array array) {
  while (array.base() && py::isinstance<py::array>(array.base()))
    array = py::reinterpret_borrow<py::array>(array.base());
  return array;
}

bool overlap(std::span<const std::byte> a, std::span<const std::byte> b) {
  return !a.empty() && std::less()(a.data(), b.data() + b.size()) &&
         std::less()(b.data(), a.data() + a.size());
}

}  // namespace

bool InitialArrays::Begun::is_unchanged() const {
  // NumPy does not resize an array that is weakly referred to.
  return !owner().is_none() && bindings::digest_of(memory) == digest;
}

auto InitialArrays::overwritten() -> std::vector<Begun>& {
  static auto* all = new std::vector<Begun>;  // Python has ended before statics do.
  return *all;
}

void InitialArrays::add(std::string name, py::list latest) {
  items_.push_back({std::move(name), std::move(latest)});
}

void InitialArrays::add_fixed(std::string name, py::handle array) {
  fixed_.push_back({std::move(name), memory_of(py::reinterpret_borrow<py::array>(array))});
}

std::string InitialArrays::why_overwritten(bool may_go_on) const {
  std::vector<Place> places = fixed_;
  for (const Item& item : items_) places.push_back({item.name, memory_of(array_in(item.latest))});
  std::erase_if(overwritten(), [](const Begun& begun) { return begun.owner().is_none(); });
  const auto is_spared = [](const Begun& begun) { return (*begun.spared & begun.bit) != 0; };
  const auto user_of = [&](const Begun& begun) {
    const auto item = std::ranges::find_if(
        places, [&](const Place& one) { return overlap(one.memory, begun.memory); });
    return item != places.end() && begun.is_unchanged() ? &*item : nullptr;
  };
  for (const Begun& begun : overwritten()) {
    if (may_go_on && !*begun.is_left) continue;
    const Place* item = is_spared(begun) ? user_of(begun) : nullptr;
    // An array that the program drops can only have come as that run's result.
    const auto is_result = [&](const Begun& other) {
      return other.spared == begun.spared && (*other.spared & other.bit << kDropped) != 0 &&
             user_of(other) != nullptr;
    };
    if (item == nullptr || std::ranges::any_of(overwritten(), is_result)) continue;
    return fmt::format(
        "'{}' starts from an initial array of an earlier run, which holds that run's checkpoint "
        "since its restore. Give that run a copy, as in u = initial.copy()",
        item->name);
  }
  return {};
}

void InitialArrays::after_restore(bindings::Session& session, std::int64_t steps_done) {
  const auto spared = std::make_shared<std::uint64_t>(session.spared_initial_arrays());
  std::ranges::stable_sort(items_, {}, &Item::name);
  int place = 0;
  for (const Item& item : items_) {
    const std::uint64_t bit = std::uint64_t{1} << place++ % kDropped;
    const py::array array = array_in(item.latest);
    const py::array owner = owner_of(array);
    const auto memory = memory_of(array);
    if (memory.empty() || !owner.owndata()) continue;
    begun_.push_back(
        {py::weakref(py::handle(owner)), memory, bindings::digest_of(memory), bit, spared});
    if (steps_done > 0) overwritten().push_back(begun_.back());
  }
}

void InitialArrays::after_step(bindings::Session& session) {
  for (const Begun& begun : begun_) {
    *begun.is_left = std::ranges::none_of(items_, [&](const Item& item) {
      return overlap(memory_of(array_in(item.latest)), begun.memory);
    });
  }
  if (++steps_ != kStepsToLeave || begun_.empty()) return;
  std::uint64_t spared = 0;
  for (const Begun& begun : begun_) {
    if (*begun.is_left && begun.is_unchanged()) spared |= begun.bit;
    if (begun.owner().is_none()) spared |= begun.bit << kDropped;
  }
  session.spared_initial_arrays() = *begun_[0].spared = spared;
  begun_.clear();
}

}  // namespace sbx::python
