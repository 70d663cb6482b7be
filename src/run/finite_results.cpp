#include "run/finite_results.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <limits>

#include "checkpoint/test_steps.hpp"
#include "run/exit_complaints.hpp"
#include "run/impl.hpp"

namespace sbx {
namespace run {
namespace {

template <class T, class Test>
bool holds(std::span<T> values, const Test& test) {
  int found = 0;
  with_wide_vectors([&found, values, test] {
    int any = 0;
    for (const T value : values) any |= test(value) ? 1 : 0;
    found = any;
  });
  return found != 0;
}

template <class T>
bool holds_nan_or_inf(std::span<T> values) {
  return holds(values, [](T value) { return !std::isfinite(value); });
}

template <class T>
T swapped(T value) {
  auto bytes = std::bit_cast<std::array<std::byte, sizeof(T)>>(value);
  std::ranges::reverse(bytes);
  return std::bit_cast<T>(bytes);
}

/// The NaN of arithmetic, and those that compilers fill arrays with, use two bits of the fraction.
template <class T>
bool is_nan_by_chance(T value) {
  using Bits = std::conditional_t<sizeof(T) == 4, std::uint32_t, std::uint64_t>;
  constexpr Bits kPayloads = Bits{1} << (std::numeric_limits<T>::digits - 3);
  return std::isnan(value) && std::bit_cast<Bits>(value) % kPayloads != 0 &&
         !is_erased_ghost(value);
}

std::string how_to_allow_nan(const std::string& name) {
  return fmt::format(". If NaN is your marker there, call allow_nan(\"{}\")", name);
}

/// Calls `work(values)` for all but the ghost cells.
template <class T, class Work>
void for_each_inner(Array<T> values, const Index3& extent, const Halo& halo, const Work& work) {
  values.relocate();
  if (halo == Halo{}) return work(std::span<T>(values));
  checkpoint::for_each_inner_row(std::span<T>(values), extent, halo, work);
}

}  // namespace

// A later run in the same folder takes this one's place.
FiniteResults::FiniteResults(const comm::Communicator& comm, const std::filesystem::path& folder)
    : comm_(&comm), run_(folder.string()) {
  static std::atomic<std::int64_t> runs = 0;
  if (run_.empty()) run_ = fmt::format("\n{}", ++runs);
}

std::string FiniteResults::find_spoilt(State& arrays, bool heeds_markers) const {
  for (std::size_t array = 0; array < arrays.size(); ++array) {
    const Part& part = arrays[array];
    if (part.constant) continue;
    bool is_spoilt = false;
    const auto look = [&, is_marked = heeds_markers &&
                                      allows_nan(part.item)]<class T>(std::span<T> values) {
      is_spoilt |= is_marked ? holds(values, [](T value) { return std::isinf(value); })
                             : holds_nan_or_inf(values);
    };
    std::visit(
        [&](const auto& values) { for_each_inner(values, part.box.extent, part.halo, look); },
        part.array);
    if (is_spoilt) return part.item;
  }
  return {};
}

void FiniteResults::refuse_if(bool has_nan, const std::string& name) const {
  if (checkpoint::TestSteps::under_way() != nullptr || !comm_->any(has_nan && !allows_nan(name)))
    return;
  throw Error(Exit::halted, fmt::format("{} holds NaN or Inf, so it is not stored{}", name,
                                        how_to_allow_nan(name)));
}

template <class T>
void FiniteResults::require_no_nan(const std::string& name, std::span<const T> values) const {
  refuse_if(holds_nan_or_inf(values), name);
}

template <class T>
void FiniteResults::require_no_nan(const Field<T>& field, bool may_be_swapped) const {
  if (checkpoint::TestSteps::under_way() != nullptr) return;
  // `keep` names a wrong size.
  const bool is_tested = !allows_nan(field.name) &&
                         (field.halo == Halo{} ||
                          std::ssize(field.values) == volume(field.halo.around(field.box.extent)));
  const auto has = [&](const auto& test) {
    bool found = false;
    if (is_tested) {
      for_each_inner(field.values, field.box.extent, field.halo,
                     [&](auto values) { found |= holds(values, test); });
    }
    return comm_->any(found);
  };
  if (!has([](T value) { return !std::isfinite(value); })) return;
  const bool is_swapped = may_be_swapped && has(&is_nan_by_chance<T>) &&
                          !has([](T value) { return !std::isfinite(swapped(value)); });
  refuse_if(!is_swapped, field.name);
}

template void FiniteResults::require_no_nan(const std::string&, std::span<const float>) const;
template void FiniteResults::require_no_nan(const std::string&, std::span<const double>) const;
template void FiniteResults::require_no_nan(const Field<float>&, bool) const;
template void FiniteResults::require_no_nan(const Field<double>&, bool) const;

void FiniteResults::complain_at_exit(const std::string& complaint) const {
  run::complain_at_exit(run_, Exit::halted, complaint);
}

}  // namespace run

std::string Run::Impl::find_spoilt_result() const {
  constexpr const char* kTraces = "traces";
  run::State arrays = state_and_images();
  if (std::string name = finite_.find_spoilt(arrays); !name.empty()) return name;
  return recorder_ == nullptr || finite_.allows_nan(kTraces) || recorder_->is_finite() ? ""
                                                                                       : kTraces;
}

void Run::Impl::note_unfinished_end() {
  const std::string name = find_spoilt_result();
  finite_.complain_at_exit(name.empty()
                               ? ""
                               : fmt::format("a run was never finished, and after its last step, "
                                             "{}, {} held NaN or Inf{}",
                                             steps_done(), name, run::how_to_allow_nan(name)));
}

void Run::Impl::require_finite_result() {
  if (comm_.any(!finite_.find_spoilt(state_, false).empty())) {
    state_.require_no_stale_ghosts();
    throw Error(
        Exit::halted,
        fmt::format("the last state, of step {}, holds NaN or Inf{}", steps_done(),
                    saves() ? ", so it cannot be saved. A restart, or the same command, goes "
                              "back to the last checkpoint"
                            : ""));
  }
  const std::string name = comm_.first_of(find_spoilt_result());
  if (name.empty()) return;
  throw Error(Exit::halted, fmt::format("the result {}, of step {}, holds NaN or Inf{}", name,
                                        steps_done(), run::how_to_allow_nan(name)));
}

}  // namespace sbx
