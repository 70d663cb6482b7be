#include "spectral/fft/home_arrays.hpp"

#include <malloc.h>

#include <algorithm>
#include <climits>
#include <memory>

#include "base/cores.hpp"
#include "comm/deferral.hpp"
#include "comm/machines.hpp"
#include "run/access.hpp"
#include "spectral/fft/star/plane.hpp"

namespace sbx::spectral::fft {
namespace {

// A strip has as many bytes in either precision.
std::int64_t band_bytes(const std::array<Range, 2>& block) {
  return star::Plane<float>::values(block[kX].size, block[kY].size) * std::int64_t{sizeof(float)};
}

/// The least share of its machine's `cores` that any rank has.
int least_share(std::span<const int> machines, std::span<const int> cores) {
  std::vector<int> ranks(std::ranges::max(machines) + 1);
  for (const int machine : machines) ++ranks[machine];
  int least = INT_MAX;
  for (std::size_t rank = 0; rank < machines.size(); ++rank)
    least = std::min(least, cores[rank] / ranks[machines[rank]]);
  return least;
}

/// A machine's ranks that have no box go with its first block, lest they poll on its cores.
std::vector<int> mates_of(int rank, const Blocks& blocks, std::span<const int> machines) {
  std::vector<std::optional<std::size_t>> block_of(machines.size());
  std::size_t first = blocks.ranks.size();
  for (auto block = first; block-- > 0;) {
    for (const int one : blocks.ranks[block]) block_of[one] = block;
    if (machines[blocks.mesh.ranks[block]] == machines[rank]) first = block;
  }
  std::vector<int> mates;
  for (int one = 0; one < std::ssize(machines); ++one) {
    if (machines[one] == machines[rank] &&
        block_of[one].value_or(first) == block_of[rank].value_or(first))
      mates.push_back(one);
  }
  return mates;
}

}  // namespace

HomeArrays::HomeArrays(Run& run, const Mesh& boxes, std::int64_t bands, std::int64_t own_bytes,
                       Waits& waits)
    : run_(&run),
      waits_(&waits),
      rank_(run::comm_of(run).rank()),
      apart_(Blocks::apart(boxes)),
      own_bytes_(own_bytes) {
  const auto& comm = run::comm_of(run);
  const auto machines = comm::machine_of_each_rank(comm);
  // As many threads as each rank's client has, if each gets a core and a band.
  const cpu_set_t own = base::own_cores();
  const auto wish = std::make_shared<std::int64_t>(
      std::min<std::int64_t>({base::threads_of_client(), CPU_COUNT(&own), bands}));
  comm::reduce_soon(comm, std::vector{*wish}, MPI_MIN, [wish](auto& least) { *wish = least[0]; });
  auto cores = comm::cores_of_each_rank(comm, machines);
  const int threads = std::max(std::min(static_cast<int>(*wish), least_share(machines, cores)), 1);
  for (int& count : cores) count /= threads;
  joined_ = Blocks::joined(boxes, machines, cores, bands / threads);
  joined_.threads = apart_.threads = threads;
  mates_ = mates_of(rank_, joined_, machines);
  block_ = joined_.block_of(rank_);
  if (!block_) return;
  const auto box = boxes.block(apart_.block_of(rank_).value());
  const auto block = joined_.mesh.block(*block_);
  const auto share =
      divide_up(band_bytes(block) / block[kX].size * box[kX].size * box[kY].size, block[kY].size);
  star_bytes_ = bands * std::max(band_bytes(box), share);
}

comm::Threads& HomeArrays::threads() {
  return threads_ ? *threads_ : threads_.emplace(apart_.threads, base::own_cores());
}

const Blocks& HomeArrays::share(std::size_t fields) {
  own_bytes_ = std::max(own_bytes_, star_bytes_);
  if (!joined_.joins_any()) return apart_;
  const auto& comm = run::comm_of(*run_);
  comm::settle();  // A window waits for the mates.
  const bool shares_cores = !block_ || joined_.workers[*block_] != mates_;
  if (!barriers_) barriers_ = comm::Barriers::make(comm, mates_, kBarriers, shares_cores);
  private_.clear();
  while (barriers_ && windows_.size() < fields) {
    auto window = comm::Window::make(comm, mates_, own_bytes_);
    if (!window) break;
    windows_.push_back(std::move(*window));
    run_->progress();
  }
  return windows_.size() < fields ? apart_ : joined_;
}

std::span<std::byte> HomeArrays::array(std::size_t field) {
  follows_tests_ = follows_tests_ || run::in_test_step();
  if (state_ == State::in_use) return windows_.at(field).all();
  take_own_parts();
  if (field < windows_.size()) return windows_[field].own();
  private_.resize(std::max(private_.size(), field + 1));
  auto& values = private_[field];
  if (std::ssize(values) < own_bytes_) {
    values = codec::AlignedVector<std::byte>();
    values.resize(own_bytes_);
  }
  return values;
}

// A rank's part holds lines of its mates' boxes too.
void HomeArrays::take_own_parts() {
  if (state_ == State::shared) wait(kDrained);
  if (state_ == State::resting) std::ranges::for_each(windows_, &comm::Window::commit_own);
  state_ = State::own;
}

void HomeArrays::use(const Blocks& blocks, const Phase& fill, const Phase& work,
                     const Phase& drain) {
  if (&blocks == &apart_) {
    for (const Phase* phase : {&fill, &work, &drain}) (*phase)();
    return;
  }
  // A rank's histories would fill the holes that test steps leave in its heap. A sleeper has none.
  const bool works = block_ && std::ranges::binary_search(joined_.workers[*block_], rank_);
  if (!works && !run::in_test_step() && std::exchange(follows_tests_, false)) malloc_trim(0);
  auto& barriers = barriers_.value();
  if (state_ != State::shared) {
    take_own_parts();
    barriers.arrive(kEntered);
    wait(kEntered);
  }
  for (; huge_windows_ < windows_.size(); ++huge_windows_)
    windows_[huge_windows_].ask_for_huge_pages();
  // The client's update may throw.
  const auto leave = [&](State* state) {
    *state = State::shared;
    barriers.arrive(kDrained);
  };
  const std::unique_ptr<State, decltype(leave)> scope(&state_, leave);
  state_ = State::in_use;
  fill();
  barriers.arrive(kFilled);
  if (works) wait(kFilled);
  work();
  barriers.arrive(kWorked);
  wait(kWorked);
  drain();
}

void HomeArrays::skip() {
  if (state_ == State::shared) take_own_parts();
}

void HomeArrays::rest() {
  private_.clear();
  if (state_ == State::resting) return;
  take_own_parts();
  for (const auto& window : windows_) window.release_own();
  huge_windows_ = 0;
  state_ = State::resting;
}

void HomeArrays::wait(Barrier barrier) {
  waits_->timed(
      [&] { run::exchanger_of(*run_).count_as_wait([&] { barriers_.value().wait(barrier); }); });
}

}  // namespace sbx::spectral::fft
