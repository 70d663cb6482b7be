#include "run/declared_inputs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/arithmetic.hpp"
#include "base/checksum.hpp"
#include "base/parity.hpp"
#include "comm/deferral.hpp"

namespace sbx::run {
namespace {

std::uint64_t present_digest(Array<const std::byte>& bytes) {
  bytes.relocate();
  return base::checksum(bytes);
}

}  // namespace

void DeclaredInputs::require_unsealed(const char* call) const {
  if (is_sealed_)
    throw Error(Exit::bad_input, fmt::format("{} must come before solve, begin or restore", call));
}

void DeclaredInputs::add(std::string name, Array<const std::byte> bytes, InputParts parts) {
  require_unsealed("input");
  if (inputs_.contains(name))
    throw Error(Exit::bad_input, fmt::format("two inputs are named {}", name));
  inputs_.emplace(std::move(name), Input{std::move(bytes), std::move(parts)});
}

void DeclaredInputs::declare_none() {
  require_unsealed("no_inputs");
  has_none_ = true;
}

void DeclaredInputs::seal() {
  is_sealed_ = true;
  std::string declared;
  for (auto& [name, input] : inputs_) {
    input.digest = present_digest(input.bytes);
    input.parity = base::parity(input.bytes);
    declared += fmt::format("{}{}", declared.empty() ? "the inputs " : ", ", name);
  }
  if (inputs_.empty()) declared = has_none_ ? "no_inputs" : "nothing";
  comm::require_same_soon(*comm_, declared, [declared, rank = comm_->rank()](const auto& first) {
    return fmt::format(
        "rank 0 has declared {}, but rank {} {}. Call input on every rank, with an empty array "
        "where it has no part of one",
        first, rank, declared);
  });
}

std::vector<InputDigest> DeclaredInputs::digests() const {
  std::vector<InputDigest> all;
  all.reserve(inputs_.size());
  for (const auto& [name, input] : inputs_) all.push_back({name, input.digest});
  return all;
}

PresentInputs DeclaredInputs::summarise(State& state, std::int64_t last_step) {
  std::map<std::string, PresentInputs::Reader> readers;
  for (auto& [name, input] : inputs_) {
    readers[name] = [&own = input] {
      own.bytes.relocate();
      return own.parts(own.bytes);
    };
  }
  const base::DefaultArithmetic arithmetic;
  return {*comm_, state, std::move(readers), is_declared(), last_step};
}

void DeclaredInputs::require_unchanged(std::int64_t steps_done) {
  if (inputs_.empty() || !is_sealed_) return;
  comm::reduce_soon(*comm_, own_changes(), MPI_SUM,
                    [=, this](const auto& changes) { refuse(changes, steps_done); });
}

void DeclaredInputs::start_comparison(std::int64_t steps_done) {
  if (inputs_.empty() || !is_sealed_) return;
  comparison_ = Comparison{steps_done, {*comm_, own_changes()}};
}

std::vector<double> DeclaredInputs::own_changes() {
  finish_comparison();
  const auto changed = std::ranges::find_if(inputs_, [](auto& named) {
    return present_digest(named.second.bytes) != named.second.digest;
  });
  std::vector<double> changes(inputs_.size());
  if (changed != inputs_.end()) {
    const auto& [name, input] = *changed;
    on_change_(name, base::flipped_bit(input.parity, base::parity(input.bytes)));
    changes[std::distance(inputs_.begin(), changed)] = 1;
  }
  return changes;
}

void DeclaredInputs::finish_comparison() {
  if (!comparison_) return;
  Comparison done = std::exchange(comparison_, {}).value();
  refuse(done.changes.totals(), done.steps_done);
}

void DeclaredInputs::refuse(std::span<const double> changes, std::int64_t steps_done) const {
  const auto changed = std::ranges::find_if(changes, [](double ranks) { return ranks > 0; });
  if (changed == changes.end()) return;
  throw Error(
      Exit::bad_input,
      fmt::format("the input {} had changed after step {}, and nothing more is saved. If "
                  "it must change, work it out in step(n) from the step's number, and take "
                  "out its call of input. If it is for the next run, move the change after "
                  "finish",
                  std::next(inputs_.begin(), changed - changes.begin())->first, steps_done));
}

}  // namespace sbx::run
