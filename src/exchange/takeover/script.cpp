#include "exchange/takeover/script.hpp"

#include <algorithm>

#include "exchange/transport/tags.hpp"

namespace sbx::exchange {

int Ballot::value_bytes() const {
  const int type = flags & (floats | doubles);
  const bool wanted = balance == 0 && (flags & (coded | refused)) == coded;
  return wanted && type != (floats | doubles) ? type : 0;
}

std::vector<Ballot> combine(const comm::Communicator& comm, std::vector<Ballot> ballots) {
  ballots.resize(comm.all_reduce<std::uint64_t>(ballots.size(), MPI_MAX), {Ballot::part_of_run});
  std::vector<int> flags(ballots.size());
  std::vector<std::uint64_t> balances(ballots.size());
  std::ranges::transform(ballots, flags.begin(), &Ballot::flags);
  std::ranges::transform(ballots, balances.begin(), &Ballot::balance);
  comm.start_all_reduce(std::span(flags), MPI_BOR).wait();
  comm.start_all_reduce(std::span(balances), MPI_SUM).wait();
  for (std::size_t n = 0; n < ballots.size(); ++n) ballots[n] = {flags[n], balances[n]};
  return ballots;
}

std::size_t room_for_script(const Planner& planner) {
  constexpr std::int64_t kForOwnPlans = 64;
  const auto taken = planner.context().comm.all_reduce(std::ssize(planner.lanes_taken()), MPI_MAX);
  return std::max<std::int64_t>(kLanes - kForOwnPlans - taken, 0);
}

bool has_test_noise(Pipeline* plan) {
  const auto& uses = plan->framer().account().uses;
  return std::ranges::any_of(uses, [](const auto& use) { return !use.second.test_rms.empty(); });
}

std::unique_ptr<Pipeline> scripted_plan(Planner& planner, Blueprint blueprint) {
  auto coders = blueprint.value_bytes == sizeof(float) ? coders_of<float>(nullptr)
                                                       : coders_of<double>(nullptr);
  std::vector<Planner::Order> order;
  order.push_back({std::move(blueprint), std::move(coders)});
  auto plan = std::move(planner.plan(std::move(order)).front());
  plan->framer().account().scripted = true;
  return plan;
}

}  // namespace sbx::exchange
