#include "exchange/transport/receipts.hpp"

#include <gtest/gtest.h>

#include "exchange/exchanger.hpp"
#include "exchange/transport/parcel.hpp"
#include "exchange/transport/tags.hpp"
#include "slabs.hpp"

namespace sbx::exchange::test {
namespace {

TEST(Receipts, AFullWindowOpensByAnswersOrByTime) {
  const comm::Communicator comm(MPI_COMM_SELF);
  Receipts receipts;
  receipts.begin(1, 1e6);
  const auto fill = [&](double now_s) {
    int parcels = 0;
    for (; receipts.allow(kParcelBytes, now_s); ++parcels)
      receipts.note_departure(comm, 0, kParcelBytes, now_s);
    return parcels;
  };
  const auto answer = [&] {
    std::vector<comm::Request*> requests;
    receipts.list_requests(requests);
    for (comm::Request* request : requests) {
      comm.receive({}, 0, kParcelTag).wait();
      request->wait();
    }
  };
  EXPECT_EQ(fill(0), 4);
  EXPECT_EQ(fill(0.01), 0);
  answer();
  EXPECT_EQ(fill(0.01), 4);
  EXPECT_EQ(fill(1), 4);
  answer();
}

TEST(Receipts, ExchangesOfManyWindowsArriveWhole) {
  const Slabs slabs({48, 48, 2000});
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::off});
  auto plan = exchanger.plan<float>(slabs.layout);
  std::vector<float> to(volume(slabs.to.extent));
  for (int step = 0; step < 5; ++step) {
    plan.exchange(wave<float>(slabs.from, step), to);
    ASSERT_TRUE(to == wave<float>(slabs.to, step));
  }
  exchanger.finish();
}

}  // namespace
}  // namespace sbx::exchange::test
