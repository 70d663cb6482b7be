#include "team.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <new>
#include <optional>
#include <thread>

#include "base/life.hpp"
#include "sbx/launcher.hpp"
#include "sbx/run.hpp"

namespace wave {
namespace {

constexpr int kGatherTag = 1;
constexpr int kSwapTag = 2;
constexpr int kGreetingTag = 3;
constexpr int kFailureTag = 4;

/// Of the binomial tree, along which MPI's non-blocking collectives pass too.
int parent_of(int rank) { return rank & (rank - 1); }

std::vector<int> children_of(int rank, int size) {
  std::vector<int> children;
  for (int reach = 1; (rank & reach) == 0 && rank + reach < size; reach *= 2)
    children.push_back(rank + reach);
  return children;
}

void wait_for_all(std::span<MPI_Request> requests) {
  const sbx::WorkScope wait(sbx::Work::wait);
  MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
}

/// A first message may take seconds on a large network, so that tree's links come up together here,
/// and not level by level.
void greet(int rank, int size, MPI_Comm comm) {
  std::vector<MPI_Request> requests;
  if (rank > 0)
    MPI_Isend(nullptr, 0, MPI_BYTE, parent_of(rank), kGreetingTag, comm, &requests.emplace_back());
  for (const int child : children_of(rank, size))
    MPI_Irecv(nullptr, 0, MPI_BYTE, child, kGreetingTag, comm, &requests.emplace_back());
  wait_for_all(requests);
}

template <class T>
void send(const std::vector<T>& values, int to, MPI_Comm comm) {
  const sbx::WorkScope wait(sbx::Work::wait);
  MPI_Send(values.data(), static_cast<int>(values.size() * sizeof(T)), MPI_BYTE, to, kGatherTag,
           comm);
}

template <class T>
void append_received(std::vector<T>& values, int from, MPI_Comm comm) {
  const sbx::WorkScope wait(sbx::Work::wait);
  MPI_Status status;
  MPI_Probe(from, kGatherTag, comm, &status);
  int bytes = 0;
  MPI_Get_count(&status, MPI_BYTE, &bytes);
  const auto before = values.size();
  values.resize(before + bytes / sizeof(T));
  MPI_Recv(values.data() + before, bytes, MPI_BYTE, from, kGatherTag, comm, MPI_STATUS_IGNORE);
}

/// Whether every rank calls this within `patience`. Others may be in a collective, so it is none.
bool all_arrive(int rank, int size, MPI_Comm comm, std::chrono::duration<double> patience) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  const auto hears_from = [&](int peer) {
    for (int found = 0; std::chrono::steady_clock::now() < deadline;) {
      MPI_Iprobe(peer, kFailureTag, comm, &found, MPI_STATUS_IGNORE);
      if (found != 0) {
        MPI_Recv(nullptr, 0, MPI_BYTE, peer, kFailureTag, comm, MPI_STATUS_IGNORE);
        return true;
      }
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
    return false;
  };
  const auto tell = [&](int peer) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Isend(nullptr, 0, MPI_BYTE, peer, kFailureTag, comm, &request);
    MPI_Request_free(&request);
  };
  const std::vector<int> children = children_of(rank, size);
  if (!std::ranges::all_of(children, hears_from)) return false;
  if (rank > 0) tell(parent_of(rank));
  if (rank > 0 && !hears_from(parent_of(rank))) return false;
  std::ranges::for_each(children, tell);
  return true;
}

/// Thousands of ranks may wait their turn, and must leave the cores to those whose turn it is.
template <class Test>
void wait_politely(const std::function<void()>& meanwhile, const Test& test) {
  const sbx::WorkScope wait(sbx::Work::wait);
  constexpr std::chrono::milliseconds kNap{1};
  const auto nap_from = std::chrono::steady_clock::now() + 2 * kNap;
  int done = 0;
  for (test(&done); done == 0; test(&done)) {
    meanwhile();
    if (std::chrono::steady_clock::now() < nap_from) {
      std::this_thread::yield();
    } else {
      std::this_thread::sleep_for(kNap);
    }
  }
}

std::uint64_t checksum(std::span<const std::byte> bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

void require_whole(std::span<const std::byte> bytes, std::uint64_t sent) {
  if (checksum(bytes) != sent)
    throw sbx::Error(sbx::Exit::halted, "a message was damaged on its way; check the network");
}

template <class Items>
Items broadcast_items(Items items, int from, const sbx::Collectives& ranks) {
  const auto own = std::as_bytes(std::span(items));
  std::vector bytes(own.begin(), own.end());
  ranks.broadcast(bytes, from);
  items.resize(bytes.size() / sizeof(typename Items::value_type));
  std::ranges::copy(bytes, std::as_writable_bytes(std::span(items)).begin());
  return items;
}

/// Runs `work`. Returns nothing, or its error as an exit code and the words.
std::string error_of(const std::function<void()>& work) try {
  work();
  return {};
} catch (const std::exception& exception) {
  const sbx::Error error = as_error(exception);
  if (error.exit() == sbx::Exit::halted) sbx::note_unfit(fmt::format("failed: {}", error.what()));
  return static_cast<char>(error.exit()) + std::string(error.what());
}

[[noreturn]] void throw_error(const std::string& error) {
  throw sbx::Error(static_cast<sbx::Exit>(error.front()), error.substr(1));
}

}  // namespace

Team::Team(int& argc, char**& argv) {
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  MPI_Comm_rank(comm_, &rank_);
  MPI_Comm_size(comm_, &size_);
  greet(rank_, size_, comm_);
}

const sbx::Collectives& Team::ranks() const {
  if (!ranks_) ranks_.emplace(comm_);
  return *ranks_;
}

Team::~Team() { MPI_Finalize(); }

const std::vector<int>& Team::machines() const {
  if (machines_.empty()) machines_ = sbx::machine_of_each_rank(comm_);
  return machines_;
}

bool Team::is_first_on_machine() const {
  const auto& all = machines();
  return std::ranges::find(all, all[rank_]) == all.begin() + rank_;
}

double Team::sum(double value) const {
  sum_each({&value, 1});
  return value;
}

std::uint64_t Team::sum(std::uint64_t value) const {
  sum_each({&value, 1});
  return value;
}

void Team::sum_each(std::span<std::uint64_t> values) const { ranks().all_reduce(values, MPI_SUM); }

void Team::sum_each(std::span<double> values) const { ranks().all_reduce(values, MPI_SUM); }

double Team::max(double value) const {
  max_each({&value, 1});
  return value;
}

void Team::max_each(std::span<double> values) const { ranks().all_reduce(values, MPI_MAX); }

std::string Team::broadcast(std::string text, int from) const {
  return broadcast_items(std::move(text), from, ranks());
}

std::string Team::give_to_machines(const std::string& text, int from) const {
  // In slices, so that the other ranks never hold much of it.
  constexpr std::size_t kSliceBytes = 1 << 20;
  const bool keeps = is_first_on_machine();
  std::string whole;
  for (std::size_t at = 0;; at += kSliceBytes) {
    const auto slice = broadcast(rank_ == from ? text.substr(at, kSliceBytes) : "", from);
    if (keeps) whole += slice;
    if (slice.size() < kSliceBytes) return whole;
  }
}

template <class Item>
std::vector<Item> Team::broadcast(std::vector<Item> list) const {
  return broadcast_items(std::move(list), 0, ranks());
}

template std::vector<std::int64_t> Team::broadcast(std::vector<std::int64_t>) const;
template std::vector<double> Team::broadcast(std::vector<double>) const;
template std::vector<Point> Team::broadcast(std::vector<Point>) const;
template std::vector<Source> Team::broadcast(std::vector<Source>) const;

std::vector<std::vector<std::byte>> Team::gather(std::span<const std::byte> mine) const {
  // Up a binomial tree, since MPI_Gatherv would connect the root to every rank.
  std::vector<std::int64_t> sizes{std::ssize(mine)};
  std::vector<std::byte> all(mine.begin(), mine.end());
  for (int reach = 1; reach < size_; reach *= 2) {
    if ((rank_ & reach) != 0) {
      send(sizes, rank_ - reach, comm_);
      send(all, rank_ - reach, comm_);
      return {};
    }
    if (rank_ + reach >= size_) continue;
    append_received(sizes, rank_ + reach, comm_);
    append_received(all, rank_ + reach, comm_);
  }
  std::vector<std::vector<std::byte>> parts;
  auto next = all.begin();
  for (const auto size : sizes) {
    parts.emplace_back(next, next + size);
    next += size;
  }
  return parts;
}

void Team::send_to_root(std::span<const std::byte> bytes,
                        const std::function<void()>& meanwhile) const {
  const sbx::WorkScope wait(sbx::Work::wait);
  wait_politely(meanwhile, [&](int* asked) { MPI_Iprobe(0, 0, comm_, asked, MPI_STATUS_IGNORE); });
  MPI_Recv(nullptr, 0, MPI_BYTE, 0, 0, comm_, MPI_STATUS_IGNORE);
  MPI_Send(bytes.data(), static_cast<int>(bytes.size()), MPI_BYTE, 0, 0, comm_);
  const auto sum = checksum(bytes);
  MPI_Send(&sum, 1, MPI_UINT64_T, 0, 0, comm_);
}

void Team::receive(std::span<Incoming> all) const {
  std::vector<MPI_Request> requests;
  std::vector<std::uint64_t> sums(all.size());
  for (auto sum = sums.begin(); auto& [from, bytes] : all) {
    MPI_Irecv(bytes.data(), static_cast<int>(bytes.size()), MPI_BYTE, from, 0, comm_,
              &requests.emplace_back());
    MPI_Irecv(static_cast<void*>(&*sum++), 1, MPI_UINT64_T, from, 0, comm_,
              &requests.emplace_back());
    MPI_Isend(nullptr, 0, MPI_BYTE, from, 0, comm_, &requests.emplace_back());
  }
  wait_for_all(requests);
  for (std::size_t i = 0; i < all.size(); ++i) require_whole(all[i].bytes, sums[i]);
}

// A message ends in its checksum.
void Team::swap_with(std::span<Swap> peers) const {
  std::vector<MPI_Request> requests;
  for (auto& [rank, out, in] : peers) {
    if (rank != rank_ && !in.empty()) {
      in.push_back(0);
      MPI_Irecv(in.data(), static_cast<int>(in.size()), MPI_DOUBLE, rank, kSwapTag, comm_,
                &requests.emplace_back());
    }
    if (rank != rank_ && !out.empty()) {
      out.push_back(std::bit_cast<double>(checksum(std::as_bytes(std::span(out)))));
      MPI_Isend(out.data(), static_cast<int>(out.size()), MPI_DOUBLE, rank, kSwapTag, comm_,
                &requests.emplace_back());
    }
  }
  if (requests.empty()) return;
  wait_for_all(requests);
  for (auto& [rank, out, in] : peers) {
    if (rank != rank_ && !out.empty()) out.pop_back();
    if (rank == rank_ || in.empty()) continue;
    const auto sent = std::bit_cast<std::uint64_t>(in.back());
    in.pop_back();
    require_whole(std::as_bytes(std::span(in)), sent);
  }
}

void Team::agree(const std::function<void()>& work, const std::function<void()>& meanwhile) const {
  const std::string error = error_of(work);
  if (meanwhile) {
    MPI_Request request = MPI_REQUEST_NULL;
    int nothing = 0;  // MPI's barrier would open new links.
    MPI_Iallreduce(MPI_IN_PLACE, &nothing, 1, MPI_INT, MPI_MAX, comm_, &request);
    wait_politely(meanwhile, [&](int* done) { MPI_Test(&request, done, MPI_STATUS_IGNORE); });
  }
  settle(error, {});
}

void Team::agree_on_most(const std::function<void()>& work, std::span<double> most) const {
  settle(error_of(work), most);
}

void Team::settle(const std::string& error, std::span<double> most) const {
  std::vector all(most.begin(), most.end());
  all.push_back(error.empty() ? -size_ : -rank_);
  max_each(all);
  if (const auto first = static_cast<int>(-all.back()); first < size_)
    throw_error(broadcast(error, first));
  std::copy_n(all.begin(), most.size(), most.begin());
}

std::string Team::from_root(const std::function<std::string()>& work) const {
  std::string word;
  if (is_root()) {
    const std::string error = error_of([&] { word = work(); });
    word = error.empty() ? std::move(word) + '+' : error + '-';
  }
  word = broadcast(std::move(word));
  const bool has_failed = word.back() == '-';
  word.pop_back();
  if (has_failed) throw_error(word);
  return word;
}

void Team::fail(const sbx::Error& error) const {
  const sbx::WorkScope wait(sbx::Work::wait);
  const auto code = static_cast<int>(error.exit());
  sbx::note_exit(error.exit());
  // Higher ranks wait longer, so that the first abort usually silences the rest.
  const std::chrono::duration<double> patience(1.5 + 0.25 * std::log2(1 + rank_));
  if (!all_arrive(rank_, size_, comm_, patience)) {
    fmt::print(stderr, "sbx-wave: rank {}: {}\n", rank_, error.what());
    MPI_Abort(comm_, code);
  }
  if (is_root()) fmt::print(stderr, "sbx-wave: {}\n", error.what());
  std::fflush(nullptr);
  // No rank ends before the message is out. Exchanges may be in flight, so nothing is destroyed.
  all_arrive(rank_, size_, comm_, std::chrono::hours(1));
#ifdef MPICH_VERSION
  // Its mpirun drops the ranks' own codes once it has passed a signal on.
  sbx::end_job(error.exit());
#endif
  MPI_Finalize();
  std::exit(code);  // NOLINT(concurrency-mt-unsafe): some MPIs leave their launcher at exit.
}

std::string variable(const char* name) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? text : "";
}

std::string machine_name() {
  if (auto named = variable("SBX_MACHINE"); !named.empty()) return named;
  std::string host(MPI_MAX_PROCESSOR_NAME, '\0');
  int length = 0;
  MPI_Get_processor_name(host.data(), &length);
  return host.substr(0, length);
}

sbx::Error as_error(const std::exception& exception) {
  if (const auto* error = dynamic_cast<const sbx::Error*>(&exception)) return *error;
  if (dynamic_cast<const std::bad_alloc*>(&exception) != nullptr) {
    return {sbx::Exit::halted, "out of memory; use more machines or a smaller grid"};
  }
  return {sbx::Exit::halted, exception.what()};
}

}  // namespace wave
