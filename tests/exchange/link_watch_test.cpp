#include "exchange/choice/link_watch.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace sbx::exchange
