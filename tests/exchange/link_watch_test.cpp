#include "exchange/choice/link_watch.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace sbx::exchange {
namespace {

TEST(LinkWatch, DoesNotVouchForALinkThatItDidNotSeeToBeSlow) {
  Context context(MPI_COMM_WORLD, {});
  LinkWatch watch(context);
  EXPECT_FALSE(watch.still_slow());
  // A link on which a message takes days, and one too fast for a train.
  for (const double s_per_byte : {100.0, 1e-12, 100.0}) {
    watch.start(s_per_byte);
    context.comm.barrier();
    EXPECT_FALSE(watch.still_slow());
  }
}

TEST(LinkWatch, SendsNoTrainThatWouldTakeMuchOfTheMemoryAllowance) {
  Context context(MPI_COMM_WORLD, {});
  LinkWatch watch(context);
  const auto& machines = context.placement.machines;
  const double ranks_a_machine = 1.0 * machines.size() / (std::ranges::max(machines) + 1);
  for (const double allowance_bytes : {4e6, 4e7}) {
    context.memory = share_memory(context.comm, allowance_bytes * (1 + context.comm.rank()), {});
    watch.start(ranks_a_machine * LinkWatch::kTrainS / 2e6);  // A train of 2 MB.
    EXPECT_EQ(watch.has_started(), allowance_bytes > 4e6);
    watch.still_slow();
  }
}

}  // namespace
}  // namespace sbx::exchange
