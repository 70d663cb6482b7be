#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "comm/communicator.hpp"
#include "comm/gather.hpp"
#include "comm/machines.hpp"
#include "comm/wait.hpp"
#include "sbx/error.hpp"

namespace sbx::comm {
namespace {

TEST(Communicator, CollectivesAgree) {
  const Communicator comm(MPI_COMM_WORLD);
  EXPECT_EQ(comm.all_reduce(comm.rank(), MPI_SUM), 6);
  EXPECT_EQ(machine_of_each_rank(comm), (std::vector{0, 0, 1, 1}));

  std::vector<std::byte> mine(comm.rank(), static_cast<std::byte>(comm.rank()));
  comm.broadcast(mine, 2);
  EXPECT_EQ(mine, std::vector(2, std::byte{2}));
}

TEST(Communicator, ReductionsOfSeveralKindsTravelTogether) {
  const Communicator comm(MPI_COMM_WORLD);
  std::vector<int> many(20'001, comm.rank());
  std::vector<double> none;
  std::vector<double> more(5'000, comm.rank());
  std::uint64_t bits = 1U << comm.rank();
  Reduction::together({comm.start_all_reduce(std::span(many), MPI_SUM),
                       comm.start_all_reduce(std::span(none), MPI_MIN),
                       comm.start_all_reduce(std::span(more), MPI_MAX),
                       comm.start_all_reduce(std::span(&bits, 1), MPI_BXOR)});
  EXPECT_EQ(many, std::vector(20'001, 6));
  EXPECT_EQ(more, std::vector(5'000, 3.0));
  EXPECT_EQ(bits, 15);
}

TEST(Communicator, AGatherBringsPartsOfAnyLengthToAnyRoot) {
  const Communicator comm(MPI_COMM_WORLD);
  const auto part_of = [](int rank) {
    constexpr std::array kSizes{5, 0, (9 << 20) + 1, 4 << 20};
    std::vector<std::byte> part(kSizes.at(rank));
    for (int i = 0; std::byte & byte : part) byte = static_cast<std::byte>(rank + i++ % 251);
    return part;
  };
  for (int root = 0; root < comm.size(); ++root) {
    std::vector<std::vector<std::byte>> taken;
    std::vector<std::vector<std::byte>> expected;
    gather(comm, part_of(comm.rank()), root, 0,
           [&](auto part) { taken.emplace_back(part.begin(), part.end()); });
    for (int i = 0; comm.rank() == root && i < comm.size(); ++i) {
      if (const int rank = (root + i) % comm.size(); rank != 1) expected.push_back(part_of(rank));
    }
    EXPECT_TRUE(taken == expected);
  }
}

TEST(Communicator, AnMpiErrorIsThrown) {
  const Communicator comm(MPI_COMM_WORLD);
  EXPECT_THROW(static_cast<void>(comm.send({}, comm.size(), 0)), Error);
}

TEST(Wait, AHookAnswersAPeerWhileItsRankWaitsForSomethingElse) {
  const Communicator comm(MPI_COMM_WORLD);
  Request question = comm.rank() == 1 ? comm.receive({}, 0, 0) : Request();
  const Hook answer([&] {
    if (!question.pending() || !question.test()) return false;
    comm.send({}, 0, 0).wait();
    return true;
  });
  if (comm.rank() == 0) {
    comm.send({}, 1, 0).wait();
    comm.receive({}, 1, 0).wait();
  }
  comm.barrier();
  EXPECT_FALSE(question.pending());
}

TEST(Communicator, ACollectiveThatAHookCutsShortTouchesNothingOfTheCaller) {
  const Communicator other(MPI_COMM_WORLD);
  const bool late = other.rank() == 3;
  double value = 1;
  {
    const Communicator comm(MPI_COMM_WORLD);
    if (late) {
      other.barrier();
      double sum = value;
      Request(comm.start_all_reduce(std::span(&sum, 1), MPI_SUM)).wait();
      EXPECT_EQ(sum, 4);
    } else {
      const Hook failing([]() -> bool { throw Error(Exit::halted, "a bad block"); });
      EXPECT_THROW(Request(comm.start_all_reduce(std::span(&value, 1), MPI_SUM)).wait(), Error);
    }
  }
  if (!late) other.barrier();
  other.barrier();
  EXPECT_EQ(value, 1);
}

TEST(Communicator, OneThatBlocksAndIsCutShortReachesNoLaterOne) {
  const Communicator comm(MPI_COMM_WORLD);
  double value = 1;
  {
    const Communicator cut = Communicator::borrow(comm.get());
    const Hook failing([]() -> bool { throw Error(Exit::halted, "a bad block"); });
    if (cut.rank() != 3) {
      EXPECT_THROW(cut.start_all_reduce(std::span(&value, 1), MPI_SUM).wait(), Error);
    }
  }
  EXPECT_EQ(Communicator::borrow(comm.get()).all_reduce(2.0, MPI_SUM), 8);
  EXPECT_EQ(value, 1);
}

TEST(Communicator, BroadcastsOfAnyLengthComeFromAnyRootInOrder) {
  const Communicator comm(MPI_COMM_WORLD);
  for (int round = 0; round < 400; ++round) {
    constexpr std::array kSizes{0, 1, 3976, 3977, 32 << 10, (32 << 10) + 1, 70};
    std::string text(round < 4 ? (5 << 20) + 3 : kSizes.at(round % kSizes.size()), ' ');
    for (int i = round; char& letter : text) letter = static_cast<char>(i++ % 251);
    const int root = round % comm.size();
    ASSERT_TRUE(comm.broadcast(comm.rank() == root ? text : "other", root) == text);
  }
}

// They outnumber the tags of one duplicate.
TEST(Communicator, BorrowersShareFewDuplicatesAndNoMessage) {
  const Communicator own(MPI_COMM_WORLD);
  for (MPI_Comm parent : {own.get(), MPI_COMM_WORLD}) {
    std::vector<Communicator> all;
    std::set<MPI_Comm> duplicates;
    std::set<std::uint64_t> ids;
    for (int round = 0; round < 150; ++round) {
      const Communicator& comm = all.emplace_back(Communicator::borrow(parent));
      duplicates.insert(comm.get());
      ids.insert(comm.id());
      comm.barrier();
      EXPECT_FALSE(comm.probe(MPI_ANY_SOURCE, 0));
      comm.barrier();
      comm.send({}, comm.rank() ^ 1, 0).wait();
    }
    EXPECT_LE(duplicates.size(), 4);
    EXPECT_EQ(ids.size(), all.size());
    for (const Communicator& comm : all) comm.receive({}, comm.rank() ^ 1, 0).wait();
  }
}

TEST(Communicator, AMessageThatNobodyReceivedNeverReachesALaterOne) {
  const int one = 1;
  for (int round = 0; round < 20; ++round) {
    const Communicator comm(MPI_COMM_WORLD);
    comm.barrier();
    EXPECT_FALSE(comm.probe(MPI_ANY_SOURCE, 0));
    comm.barrier();
    if (comm.rank() == round % 4) comm.send(std::as_bytes(std::span(&one, 1)), 3, 0).wait();
  }
}

TEST(Communicator, AQuietOneIsFreedOnceAllItsRanksHaveLetGo) {
  int freed = 0;
  int key = MPI_KEYVAL_INVALID;
  const auto count = [](MPI_Comm, int, void* counter, void*) {
    ++*static_cast<int*>(counter);
    return MPI_SUCCESS;
  };
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, count, &key, nullptr);
  auto first = std::make_unique<Communicator>(MPI_COMM_WORLD);
  MPI_Comm_set_attr(first->get(), key, &freed);
  first->send({}, first->rank() ^ 1, 0).wait();
  first->receive({}, first->rank() ^ 1, 0).wait();
  static_cast<void>(first->receive({}, MPI_ANY_SOURCE, 1));
  int value = 0;
  static_cast<void>(Request(first->start_all_reduce(std::span(&value, 1), MPI_MAX)));
  Request(first->start_all_reduce(std::span(&value, 1), MPI_MAX)).wait();
  if (first->rank() < 3) first.reset();
  const Communicator second(MPI_COMM_WORLD);
  EXPECT_EQ(freed, 0);
  first.reset();
  const Communicator third(MPI_COMM_WORLD);
  EXPECT_EQ(freed, 1);
  EXPECT_NE(second.id(), third.id());
}

TEST(Request, ACancelledReceiveLetsGoOfItsBuffer) {
  const Communicator comm(MPI_COMM_WORLD);
  Request request = comm.receive({}, MPI_ANY_SOURCE, 0);
  EXPECT_TRUE(request.cancel());
  EXPECT_FALSE(request.pending());
}

TEST(Wait, AnotherThreadIsRefusedRatherThanLeftWaitingForAHook) {
  const Hook hook([] { return false; });
  EXPECT_NO_THROW(hook.require_own_thread());
  std::thread([&] { EXPECT_THROW(hook.require_own_thread(), Error); }).join();
}

}  // namespace
}  // namespace sbx::comm
