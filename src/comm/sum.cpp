#include "comm/sum.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/assert.hpp"
#include "comm/abandon.hpp"
#include "comm/machines.hpp"

namespace sbx::comm {
namespace {

constexpr int kChildMachines = 32;
constexpr int kTag = 0;

}  // namespace

Sum::Sum(const Communicator& parent) : comm_(parent.get()) {
  // A machine's first rank is the parent of its others, and of the first ranks of other machines.
  const std::vector<int> machines = machine_of_each_rank(comm_);
  std::vector<int> firsts{0};
  for (int rank = 1; rank < comm_.size(); ++rank) {
    const int machine = machines[rank];
    const bool first = machine == std::ssize(firsts);
    if (first) firsts.push_back(rank);
    const int above = firsts[first ? (machine - 1) / kChildMachines : machine];
    if (rank == comm_.rank()) parent_ = above;
    if (above == comm_.rank()) children_.push_back(rank);
  }
}

Sum::~Sum() {
  if (!requests_.empty()) abandon(std::move(parts_));
}

std::span<double> Sum::part(std::size_t index) {
  return std::span(parts_).subspan(index * values_.size(), values_.size());
}

void Sum::start(std::span<double> values) {
  SBX_ASSERT(!hook_);
  values_ = values;
  parts_.assign(values.begin(), values.end());
  parts_.resize((2 + children_.size()) * values.size());
  for (std::size_t i = 0; i < children_.size(); ++i) {
    requests_.push_back(comm_.receive(std::as_writable_bytes(part(2 + i)), children_[i], kTag));
  }
  stage_ = Stage::gathering;
  hook_.emplace([this] { return advance(); });
  advance();
}

bool Sum::advance() {
  if (stage_ == Stage::done || !std::ranges::all_of(requests_, &Request::test)) return false;
  requests_.clear();
  if (stage_ == Stage::coming_down) {
    stage_ = Stage::done;
    return true;
  }
  if (stage_ == Stage::gathering) {
    const auto own = part(0);
    for (std::size_t i = 0; i < children_.size(); ++i) {
      std::ranges::transform(own, part(2 + i), own.begin(), std::plus());
    }
    if (parent_) {
      requests_.push_back(comm_.send(std::as_bytes(own), *parent_, kTag));
      requests_.push_back(comm_.receive(std::as_writable_bytes(part(1)), *parent_, kTag));
      stage_ = Stage::going_up;
      return true;
    }
    std::ranges::copy(own, part(1).begin());
  }
  for (const int child : children_) {
    requests_.push_back(comm_.send(std::as_bytes(part(1)), child, kTag));
  }
  stage_ = Stage::coming_down;
  return true;
}

void Sum::wait() {
  if (!hook_) return;
  const auto awaited = [this] {
    const auto first = std::ranges::find_if(requests_, &Request::pending);
    return first == requests_.end() ? -1 : first->peer().world_rank();
  };
  wait_until([this] { return stage_ == Stage::done; }, awaited);
  hook_.reset();
  std::ranges::copy(part(1), values_.begin());
}

}  // namespace sbx::comm
