#include "verify/first_calls.hpp"

#include <fmt/format.h>

#include <map>
#include <utility>

namespace sbx::run {

auto FirstCalls::call(std::int64_t n) -> Call& {
  if (n >= std::ssize(calls_)) calls_.resize(n + 1);
  return calls_[n];
}

void FirstCalls::note_call(std::int64_t n, std::size_t exchanges) {
  call(n).exchanges = std::max(call(n).exchanges, exchanges);
}

void FirstCalls::note_model(std::int64_t n, std::int64_t model) { call(n).model = model; }

void FirstCalls::note_real_step(std::int64_t n, std::size_t exchanges) {
  if (n < std::ssize(calls_) && calls_[n].model && exchanges < calls_[n].exchanges)
    suspects_.push_back(n);
}

std::vector<std::int64_t> FirstCalls::take_suspects(const comm::Communicator& comm) {
  if (calls_.empty() || comm.all_reduce(std::ssize(suspects_), MPI_MAX) == 0) return {};
  std::vector<int> is_suspect(calls_.size());
  for (const std::int64_t n : std::exchange(suspects_, {})) is_suspect[n] = 1;
  comm.start_all_reduce(std::span(is_suspect), MPI_MAX).wait();
  std::vector<std::int64_t> all;
  for (std::int64_t n = 0; n < std::ssize(is_suspect); ++n) {
    if (is_suspect[n] != 0) all.push_back(n);
  }
  return all;
}

void FirstCalls::require_nothing_kept(const LocalSteps& local,
                                      std::span<const std::int64_t> suspects) const {
  std::map<std::int64_t, std::uint64_t> orders;
  const auto order_of = [&](std::int64_t n) {
    if (!orders.contains(n)) {
      local.load_probe(local.faint());
      orders[n] = local.locally(local.faint(), [&] { local.trial().step(n); }).order;
    }
    return orders[n];
  };
  std::int64_t first = INT64_MAX;
  for (const std::int64_t n : suspects) {
    const std::uint64_t expected = order_of(calls_[n].model.value());
    if (order_of(n) != expected) first = std::min(first, n);
  }
  first = local.trial().subject().comm->all_reduce(first, MPI_MIN);
  if (first != INT64_MAX) refuse_kept_exchange(first);
}

void refuse_kept_exchange(std::int64_t step) {
  throw Error(Exit::bad_input,
              fmt::format("step {} made other exchanges when it was called again. If it keeps "
                          "what an exchange delivered, such as a source's pattern, it has kept "
                          "test values. Make that exchange before solve or begin",
                          step));
}

}  // namespace sbx::run
