#include "checkpoint/host/transport.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "comm/wait.hpp"
#include "sbx/error.hpp"

namespace sbx::checkpoint {
namespace {

TEST(Transport, DeliversNoControlMessageThatWasDamaged) {
  // The test carries each packet from the one wire to the other.
  const comm::Communicator out(MPI_COMM_SELF);
  const comm::Communicator in(MPI_COMM_WORLD);
  const Buffer message(100, std::byte{7});
  const auto packet = [&] {
    Buffer bytes(200);
    auto tapped = out.receive(bytes, 0, Transport::kTag);
    Transport sender(out);
    sender.send(0, message, Traffic::control);
    tapped.wait();
    bytes.resize(tapped.received_bytes());
    sender.poll({});
    return bytes;
  }();

  Transport receiver(in);
  const auto deliver = [&](const Buffer& bytes) {
    in.send(bytes, in.rank(), Transport::kTag).wait();
    Buffer got;
    comm::wait_until([&] {
      receiver.poll([&](int, auto whole) { got.assign(whole.begin(), whole.end()); });
      return !got.empty();
    });
    return got;
  };
  EXPECT_EQ(deliver(packet), message);
  Buffer damaged = packet;
  damaged[50] ^= std::byte{1};
  EXPECT_THAT([&] { deliver(damaged); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("was damaged")));
}

}  // namespace
}  // namespace sbx::checkpoint
