#include "run/accounts.hpp"

#include <gtest/gtest.h>

#include "verify/energy/readings.hpp"

namespace {

int reductions = 0;

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int MPI_Iallreduce(const void* from, void* data, int count, MPI_Datatype type, MPI_Op op,
                              MPI_Comm comm, MPI_Request* request) {
  ++reductions;
  return PMPI_Iallreduce(from, data, count, type, op, comm, request);
}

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

// The second rank ends each step only once the first has ended two more.
TEST(Accounts, ShareOneReductionWithTheReadingsAndLetARankLag) {
  constexpr std::int64_t kSteps = 44;
  const comm::Communicator comm(MPI_COMM_WORLD);
  Accounts accounts(comm, {.tolerance = 1e-3, .steps = 100});
  EnergyReadings readings(comm);
  accounts.end_step(1, {}, Energy{1}, true);
  reductions = 0;
  for (std::int64_t step = 2; step <= kSteps; ++step) {
    if (comm.rank() == 1 && step + 2 <= kSteps) comm.receive({}, 0, 0).wait();
    const Energy share{static_cast<double>(step)};
    if (step % 8 == 0) readings.read(step, share);
    accounts.end_step(step, {}, share, step % 8 == 0);
    const auto reading = readings.take(step);
    comm::LateSum::start_all(comm);
    if (comm.rank() == 0 && step >= 4) comm.send({}, 1, 0).wait();

    const auto booked = std::max<std::int64_t>((step - 3) / 8 * 8, 1);
    EXPECT_EQ(accounts.totals().ledger.energy(), 2 * booked);
    EXPECT_EQ(reading ? reading->energy : 0, step > 8 && step % 8 == 3 ? 2 * booked : 0);
  }
  EXPECT_EQ(reductions, kSteps / 8);
}

}  // namespace
}  // namespace sbx::run
