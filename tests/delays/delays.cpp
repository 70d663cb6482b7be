#include "delays.hpp"

#include <mpi.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <random>
#include <thread>
#include <utility>

namespace sbx::test {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::microseconds;

class Postman {
 public:
  explicit Postman(std::seed_seq& seed) : random_(seed) {}

  /// Up to `longest` once in `one_in` draws, and otherwise nothing.
  microseconds draw(std::uint64_t one_in, microseconds longest) {
    return microseconds(random_() % one_in == 0 ? random_() % longest.count() : 0);
  }

  /// Messages to one peer keep their order, as MPI promises.
  MPI_Request hold(MPI_Comm comm, int peer, std::function<void(MPI_Request*)> send) {
    std::this_thread::sleep_for(draw(40, microseconds(3000)));
    auto& due = latest_[{comm, peer}];
    due = std::max(due, Clock::now() + draw(4, microseconds(3000)));
    auto& letter = letters_.emplace_back(Letter{due, std::move(send)});
    const auto query = [](void*, MPI_Status* status) {
      MPI_Status_set_cancelled(status, 0);
      return MPI_Status_set_elements(status, MPI_BYTE, 0);
    };
    MPI_Grequest_start(
        query, [](void*) { return int{MPI_SUCCESS}; }, [](void*, int) { return int{MPI_SUCCESS}; },
        nullptr, &letter.promised);
    return letter.promised;
  }

  /// Returns whether any send is still under way.
  bool deliver() {
    const auto now = Clock::now();
    for (auto letter = letters_.begin(); letter != letters_.end();) {
      if (letter->send && letter->due <= now) std::exchange(letter->send, nullptr)(&letter->real);
      int done = 0;
      if (!letter->send) PMPI_Test(&letter->real, &done, MPI_STATUS_IGNORE);
      if (done != 0) MPI_Grequest_complete(letter->promised);
      letter = done != 0 ? letters_.erase(letter) : std::next(letter);
    }
    return !letters_.empty();
  }

 private:
  struct Letter {
    Clock::time_point due;
    std::function<void(MPI_Request*)> send;  ///< Null once it has left.
    MPI_Request promised = MPI_REQUEST_NULL;
    MPI_Request real = MPI_REQUEST_NULL;
  };

  std::mt19937_64 random_;
  std::map<std::pair<MPI_Comm, int>, Clock::time_point> latest_;
  std::list<Letter> letters_;
};

std::optional<Postman> postman;

int post(decltype(PMPI_Isend)* send, const void* buffer, int count, MPI_Datatype type, int peer,
         int tag, MPI_Comm comm, MPI_Request* request) {
  if (!postman) return send(buffer, count, type, peer, tag, comm, request);
  MPI_Type_dup(type, &type);  // The caller may free its own at once.
  *request = postman->hold(comm, peer, [=](MPI_Request* real) mutable {
    send(buffer, count, type, peer, tag, comm, real);
    MPI_Type_free(&type);
  });
  return MPI_SUCCESS;
}

void deliver() {
  if (postman) postman->deliver();
}

}  // namespace

Delays::Delays(std::uint64_t seed) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::seed_seq own{seed, static_cast<std::uint64_t>(rank)};
  postman.emplace(own);
}

Delays::~Delays() {
  while (postman && postman->deliver()) std::this_thread::yield();
  postman.reset();
}

void Delays::dawdle() {
  if (postman) std::this_thread::sleep_for(postman->draw(4, microseconds(12'000)));
}

}  // namespace sbx::test

// NOLINTBEGIN(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" {

int MPI_Isend(const void* buffer, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
              MPI_Request* request) {
  return sbx::test::post(PMPI_Isend, buffer, count, type, peer, tag, comm, request);
}

int MPI_Issend(const void* buffer, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
               MPI_Request* request) {
  return sbx::test::post(PMPI_Issend, buffer, count, type, peer, tag, comm, request);
}

int MPI_Test(MPI_Request* request, int* done, MPI_Status* status) {
  sbx::test::deliver();
  return PMPI_Test(request, done, status);
}

int MPI_Testany(int count, MPI_Request requests[], int* index, int* done, MPI_Status* status) {
  sbx::test::deliver();
  return PMPI_Testany(count, requests, index, done, status);
}

int MPI_Iprobe(int peer, int tag, MPI_Comm comm, int* found, MPI_Status* status) {
  sbx::test::deliver();
  return PMPI_Iprobe(peer, tag, comm, found, status);
}
}
// NOLINTEND(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
