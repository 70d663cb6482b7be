#include "preload/route.hpp"

#include <atomic>
#include <numeric>

#include "base/checksum.hpp"
#include "comm/machines.hpp"
#include "preload/communicators.hpp"

namespace sbx::preload {
namespace {

std::atomic<std::int64_t> engines_made;

Count reason_of(Verdict verdict) {
  switch (verdict) {
    case Verdict::small_calls:
      return Count::small_calls;
    case Verdict::fast_link:
      return Count::fast_link;
    case Verdict::no_gain:
      return Count::no_gain;
    default:
      return Count::too_few_calls;
  }
}

}  // namespace

bool same_everywhere(const std::string& value, MPI_Comm comm) {
  const auto digest =
      static_cast<std::int64_t>(base::checksum(std::as_bytes(std::span(value))) / 2);
  std::array<std::int64_t, 2> ends{digest, -digest};
  MPI_Allreduce(MPI_IN_PLACE, ends.data(), ends.size(), MPI_INT64_T, MPI_MAX, comm);
  return ends[0] == -ends[1];
}

Route::Route(MPI_Comm comm, const Settings& settings)
    : comm_(comm), settings_(settings), governor_(size_of(comm), settings.lossy()) {
  int inter = 0;
  MPI_Comm_test_inter(comm, &inter);
  if (inter == 0 && settings.compress == Compress::automatic) {
    governed_ = true;
  } else if (inter == 0 && within_this_job(comm)) {
    engage(0);
  } else {
    reason_ = Count::not_understood;
  }
}

void Route::review() {
  if (governor_.verdict() == Verdict::too_few_calls && !within_this_job(comm_)) {
    governed_ = false;
    reason_ = Count::not_understood;
    return;
  }
  std::array<std::int64_t, 2> sums{cost_.nanoseconds, cost_.bytes};
  MPI_Allreduce(MPI_IN_PLACE, sums.data(), sums.size(), MPI_INT64_T, MPI_SUM, comm_);
  cost_ = {};
  governor_.review({.nanoseconds = sums[0], .bytes = sums[1]});
  engaged_ = false;
  reason_ = reason_of(governor_.verdict());
  if (governor_.verdict() != Verdict::engaged) return release_engine();

  if (!engine_ && same_everywhere(comm::machine_name(), comm_)) {
    governed_ = false;
    reason_ = Count::one_machine;
  } else if (governor_.engaged()) {
    engage(sums[1] / Governor::kWindow / size_of(comm_));
  }
}

void Route::engage(std::int64_t call_bytes) {
  if (!engine_) {
    engine_ = std::make_unique<Engine>(comm_, settings_, call_bytes);
    closing_order_ = ++engines_made;
  }
  engaged_ = true;
  reason_ = Count::not_understood;
}

void Route::release_engine() {
  if (engine_) engine_->finish();
  engine_.reset();
}

void Route::close() {
  release_engine();
  if (rank_in(comm_) != 0) return;
  for (std::size_t i = 0; i < calls_.size(); ++i) add(static_cast<Count>(i), calls_[i]);
  add(Count::calls, std::reduce(calls_.begin(), calls_.end()));
}

}  // namespace sbx::preload
