#include "comm/late_sum.hpp"

#include <utility>

namespace sbx::comm {

struct JoinedSums {
  std::vector<double> values;
  Request request;
};

LateSum::LateSum(const Communicator& comm, std::span<const double> shares)
    : comm_(&comm), size_(shares.size()) {
  if (!comm.unstarted_) comm.unstarted_ = std::make_shared<JoinedSums>();
  joined_ = comm.unstarted_;
  first_ = joined_->values.size();
  joined_->values.insert(joined_->values.end(), shares.begin(), shares.end());
}

void LateSum::start_all(const Communicator& comm) {
  if (const auto joined = std::exchange(comm.unstarted_, {}))
    joined->request = comm.start_all_reduce(std::span(joined->values), MPI_SUM);
}

std::span<const double> LateSum::totals() {
  if (joined_ == comm_->unstarted_) start_all(*comm_);
  joined_->request.wait();
  return std::span(joined_->values).subspan(first_, size_);
}

}  // namespace sbx::comm
