#include "verify/cargoes.hpp"

#include <algorithm>
#include <cmath>

namespace sbx::run {
namespace {

using exchange::Cargo;

/// Far over round-off, and far under what would move a price.
constexpr double kMostApart = 1e-3;

// A use that only one of them has makes a new order of plans, which is priced anyway.
bool are_alike(const Cargo& one, const Cargo& other) {
  return std::ranges::all_of(one, [&](const auto& of_plan) {
    const auto& [plan, loads] = of_plan;
    const auto found = other.find(plan);
    if (found == other.end()) return true;
    const auto is_near = [](const exchange::SentValues& a, const exchange::SentValues& b) {
      return !(std::abs(a.sum - b.sum) > kMostApart * std::sqrt(std::max(a.squares, b.squares)));
    };
    const auto [mine, theirs] = std::ranges::mismatch(loads, found->second, is_near);
    return mine == loads.end() || theirs == found->second.end();
  });
}

}  // namespace

// What the step sends from rest is its sources', which no noise depends on.
Cargo Cargoes::cargo_of(std::int64_t n) const {
  Trial& trial = steps_->trial();
  const auto take = [&](double amplitude) {
    Cargo cargo;
    steps_->load_probe(amplitude);
    steps_->locally(amplitude, [&] {
      trial.exchanger().note_cargo(cargo);
      trial.step(n);
    });
    return cargo;
  };
  Cargo cargo = take(steps_->loud());
  for (const auto& [plan, sources] : take(0)) {
    auto& loads = cargo[plan];
    for (std::size_t i = 0; i < std::min(loads.size(), sources.size()); ++i)
      loads[i].sum -= sources[i].sum;
  }
  return cargo;
}

bool Cargoes::is_new(std::int64_t n, std::int64_t like) {
  auto& known = known_[like];
  if (known.empty()) known.push_back(cargo_of(like));
  const Cargo cargo = cargo_of(n);
  const comm::Communicator& comm = *steps_->trial().subject().comm;
  if (std::ranges::any_of(known, [&](const Cargo& one) { return comm.all(are_alike(cargo, one)); }))
    return false;
  known.push_back(cargo);
  return true;
}

}  // namespace sbx::run
