// A list of things, such as tiles or receivers, of which each rank holds an equal run. It does not
// depend on the ranks' boxes, so a store can keep it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "record/nodes.hpp"

namespace sbx::run {

struct Portion {
  Portion() = default;
  Portion(const comm::Communicator& comm, std::int64_t things)
      : total(things),
        each(std::max<std::int64_t>((total + comm.size() - 1) / comm.size(), 1)),
        first(std::min(each * comm.rank(), total)),
        count(std::min(each, total - first)) {}

  std::int64_t total = 0;
  std::int64_t each = 1;
  std::int64_t first = 0;
  std::int64_t count = 0;
};

/// What one rank adds to a thing's sums.
template <std::size_t N>
struct Contribution {
  std::int64_t thing = 0;
  std::array<double, N> sums{};
};

/// Collective. The sums over all ranks, for the things in this rank's `portion`.
template <std::size_t N>
std::vector<std::array<double, N>> add_up(const comm::Communicator& comm, const Portion& portion,
                                          const std::vector<Contribution<N>>& contributions) {
  constexpr int kTag = 2;
  std::map<int, std::vector<Contribution<N>>> by_owner;
  for (const auto& one : contributions)
    by_owner[static_cast<int>(one.thing / portion.each)].push_back(one);
  std::vector<int> senders(comm.size());
  for (const auto& [owner, list] : by_owner) senders[owner] = 1;
  comm.start_all_reduce(std::span(senders), MPI_SUM).wait();
  std::vector<comm::Request> sends;
  sends.reserve(by_owner.size());
  for (const auto& [owner, list] : by_owner)
    sends.push_back(comm.send(std::as_bytes(std::span(list)), owner, kTag));
  std::vector<std::array<double, N>> totals(portion.count);
  for (int i = 0; i < senders[comm.rank()]; ++i) {
    for (const auto& one : comm.receive_all<Contribution<N>>(MPI_ANY_SOURCE, kTag).second) {
      auto& sums = totals[one.thing - portion.first];
      std::ranges::transform(sums, one.sums, sums.begin(), std::plus{});
    }
  }
  for (comm::Request& request : sends) request.wait();
  return totals;
}

/// The tiles of all arrays, one array after another. Each is a run of nodes in C order.
class Tiling {
 public:
  static constexpr std::int64_t kNodes = 4096;

  Tiling(const comm::Communicator& comm, State& state) : comm_(&comm), state_(&state) {
    for (std::size_t array = 0; array < state.size(); ++array)
      starts_.push_back(starts_.back() + (volume(state[array].grid) + kNodes - 1) / kNodes);
    portion_ = {comm, starts_.back()};
  }

  [[nodiscard]] const Portion& portion() const { return portion_; }
  [[nodiscard]] std::size_t arrays() const { return starts_.size() - 1; }
  [[nodiscard]] std::int64_t tiles_of(std::size_t array) const {
    return starts_[array + 1] - starts_[array];
  }
  [[nodiscard]] std::size_t array_of(std::int64_t tile) const {
    return std::ranges::upper_bound(starts_, tile) - starts_.begin() - 1;
  }

  /// Collective. Sums `terms(value, weight)` over each tile of the arrays that are `wanted`.
  template <std::size_t N, class Wanted, class Terms>
  std::vector<std::array<double, N>> sum(const Wanted& wanted, const Terms& terms) const {
    return sum_by_array<N>(wanted, [&](std::size_t /*array*/) {
      return [=](double value, double weight, auto /*place*/) { return terms(value, weight); };
    });
  }

  /// The same for `terms_of(array)(value, weight, place)`.
  template <std::size_t N, class Wanted, class TermsOf>
  std::vector<std::array<double, N>> sum_by_array(const Wanted& wanted,
                                                  const TermsOf& terms_of) const {
    std::vector<Contribution<N>> all;
    for (std::size_t array = 0; array < arrays(); ++array) {
      if (!wanted(array)) continue;
      state_->visit(array, [&, terms = terms_of(array)](auto values) {
        const auto add_line = [&](std::int64_t place, std::int64_t node, std::int64_t length) {
          for (const auto end = node + length; node < end; place += length, node += length) {
            const std::int64_t tile = starts_[array] + node / kNodes;
            if (all.empty() || all.back().thing != tile) all.push_back({tile});
            length = std::min({end - node, kNodes - node % kNodes, kBatch});
            add_batch(all.back().sums, values.data(), place, node, length, terms);
          }
        };
        for_each_line((*state_)[array], std::ssize(values), add_line);
      });
    }
    std::erase_if(all, [](const auto& one) { return one.sums == std::array<double, N>{}; });
    return add_up(*comm_, portion_, all);
  }

 private:
  static constexpr std::int64_t kBatch = 128;

  // Three loops, since only the second can be vectorised.
  template <std::size_t N, class T, class Terms>
  static void add_batch(std::array<double, N>& sums, const T* values, std::int64_t place,
                        std::int64_t node, std::int64_t length, const Terms& terms) {
    with_wide_vectors([=, &sums] {
      std::array<double, kBatch> weights;
      std::array<std::array<double, kBatch>, N> all;
      for (std::int64_t i = 0; i < length; ++i) weights[i] = weight_of(bits_at(0, node + i));
      for (std::int64_t i = 0; i < length; ++i) {
        const std::array<double, N> own = terms(values[place + i], weights[i], place + i);
        for (std::size_t k = 0; k < N; ++k) all[k][i] = own[k];
      }
      auto totals = sums;
      for (std::int64_t i = 0; i < length; ++i) {
        for (std::size_t k = 0; k < N; ++k) totals[k] += all[k][i];
      }
      sums = totals;
    });
  }

  const comm::Communicator* comm_;
  State* state_;
  std::vector<std::int64_t> starts_{0};
  Portion portion_;
};

/// This rank's `values` of a kept list, from place `first` on.
inline Field<double> kept_row(std::string name, std::vector<double>& values, std::int64_t first,
                              std::int64_t total) {
  return {.name = std::move(name),
          .values = values,
          .grid = {1, 1, total},
          .box = {{0, 0, first}, {1, 1, std::ssize(values)}}};
}

}  // namespace sbx::run
