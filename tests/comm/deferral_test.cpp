// A deferred check ends as it would have at once, on every rank, and costs no collective of its
// own.
#include "comm/deferral.hpp"

#include <gtest/gtest.h>

#include <random>
#include <stdexcept>

namespace sbx::comm {
namespace {

enum class Call : std::uint8_t { refuse, same, rider, long_rider, sum, long_sum, tell, long_tell };
enum class Fault : std::uint8_t { none, complaint, difference, exception };

/// A seeded list of collectives, in which one rank may go wrong once.
struct Program {
  std::vector<Call> calls;
  Fault fault = Fault::none;
  std::size_t at = 0;
  int culprit = 0;
};

Program program_of(unsigned seed, int ranks) {
  std::mt19937 random(seed);
  Program program{std::vector<Call>(1 + random() % 12), static_cast<Fault>(random() % 4)};
  for (Call& call : program.calls) call = static_cast<Call>(random() % 8);
  program.at = random() % program.calls.size();
  program.culprit = static_cast<int>(random() % ranks);
  if (program.fault == Fault::complaint) program.calls[program.at] = Call::refuse;
  if (program.fault > Fault::complaint) program.calls[program.at] = Call::same;
  return program;
}

/// Returns the error, or else all results. After a difference the culprit takes another way, or
/// throws an error of its own.
std::string outcome_of(const Program& program, const Communicator& comm, bool defers) {
  const Communicator other = Communicator::borrow(comm.get());
  std::vector<std::string> results(program.calls.size());
  const auto work = [&] {
    for (std::size_t i = 0; i < program.calls.size(); ++i) {
      const bool is_culprit = comm.rank() == program.culprit && program.fault != Fault::none;
      const bool has_strayed = is_culprit && i > program.at && program.fault != Fault::complaint;
      const Call call = program.calls[has_strayed ? program.calls.size() - 1 - i : i];
      const bool errs = is_culprit && i == program.at;
      const Communicator& ranks = i % 2 == 0 ? comm : other;
      const bool is_long =
          call == Call::long_rider || call == Call::long_sum || call == Call::long_tell;
      std::vector<double> values(is_long ? 700 : 1 + 9 * i, 0.1 * comm.rank() + 1);
      const auto note = [&results, i](const std::vector<double>& all) {
        results[i] = testing::PrintToString(all.back()) + std::to_string(all.size());
      };
      const std::string words = "call " + std::to_string(i);
      if (call == Call::refuse) {
        refuse_soon(ranks, errs ? words : "");
      } else if (call == Call::same) {
        require_same_soon(ranks, errs ? 1 : 0, words);
        if (errs && program.fault == Fault::exception) throw std::logic_error("it follows");
      } else if (call == Call::rider || call == Call::long_rider) {
        reduce_soon(ranks, values, MPI_SUM, note);
      } else if (call == Call::sum || call == Call::long_sum) {
        ranks.start_all_reduce(std::span(values), MPI_SUM).wait();
        note(values);
      } else {
        ranks.broadcast(values, static_cast<int>(i) % comm.size());
        note(values);
      }
    }
  };
  try {
    defers ? deferring(comm, work) : work();
  } catch (const Error& error) {
    return error.what();
  }
  return testing::PrintToString(results);
}

TEST(Deferral, ChangesNoOutcome) {
  for (unsigned seed = 0; seed < 150; ++seed) {
    const Communicator comm(MPI_COMM_WORLD);
    const Program program = program_of(seed, comm.size());
    const std::string deferred = outcome_of(program, comm, true);
    EXPECT_EQ(deferred, outcome_of(program, comm, false)) << seed;
    if (program.fault != Fault::none) {
      EXPECT_EQ(deferred, "call " + std::to_string(program.at)) << seed;
    }
    EXPECT_EQ(comm.all_reduce(1, MPI_SUM), comm.size());
  }
}

TEST(Deferral, MakesNoCheckThatAllRanksPass) {
  const Communicator comm(MPI_COMM_WORLD);
  int checks = 0;
  const auto check = [&](const Communicator& ranks) { checks += ranks.all_reduce(1, MPI_MAX); };
  check_soon(comm, true, 7, check);
  EXPECT_EQ(checks, 0);
  // A difference may turn out to be harmless.
  deferring(comm, [&] {
    check_soon(comm, true, comm.rank(), check);
    EXPECT_EQ(checks, 0);
    EXPECT_EQ(comm.all_reduce(1, MPI_SUM), comm.size());
    EXPECT_EQ(checks, 1);
  });
}

TEST(Deferral, PassesOnAnErrorOfAllRanks) {
  const Communicator comm(MPI_COMM_WORLD);
  const auto work = [&] {
    refuse_soon(comm, "");
    throw std::logic_error("on all ranks");
  };
  EXPECT_THROW(deferring(comm, work), std::logic_error);
  EXPECT_EQ(comm.all_reduce(1, MPI_SUM), comm.size());
}

}  // namespace
}  // namespace sbx::comm
