#include "run/accounts.hpp"

#include <gtest/gtest.h>

namespace sbx::run {
namespace {

TEST(Accounts, KeepAnEnergyThatOnlyASaveAskedFor) {
  const comm::Communicator comm(MPI_COMM_WORLD);
  Accounts accounts(comm, {.tolerance = 1e-3, .steps = 100});
  for (std::int64_t step = 1; step <= 40; ++step) {
    accounts.end_step(step, {}, Energy{static_cast<double>(step)}, false);
    const Totals totals = accounts.exact();
    EXPECT_EQ(totals.energy_step, step);
    EXPECT_EQ(totals.ledger.energy(), static_cast<double>(step * comm.size()));
  }
  accounts.wait();
}

}  // namespace
}  // namespace sbx::run
