// What counts as a rank's life, and what does not. The tests make the looks themselves.
#include "base/life.hpp"

#include <gtest/gtest.h>

#include <ctime>
#include <future>
#include <thread>

#include "base/arithmetic.hpp"
#include "base/clients_exchange.hpp"

namespace sbx {
namespace {

void compute() {
  for (const auto until = std::clock() + CLOCKS_PER_SEC / 100; std::clock() < until;) continue;
}

void pass_looks(int count) {
  for (int look = 0; look < count; ++look) look_for_life();
}

/// Whether `work`, done again and again, shows as life once the call around it is long.
bool counts(const std::function<void()>& work) {
  pass_looks(4);
  bool has_counted = false;
  for (int look = 0; look < 4; ++look) {
    work();
    has_counted |= look_for_life();
  }
  return has_counted;
}

void wait_once() { const WorkScope wait(Work::wait); }
void call_client() { const WorkScope client(Work::clients); }

TEST(Life, IsWhateverALongCallGetsDone) {
  const base::DefaultArithmetic call_into_sbx;
  EXPECT_TRUE(counts(compute));
  EXPECT_TRUE(counts(wait_once));
  EXPECT_TRUE(counts(call_client));
  EXPECT_TRUE(counts(note_progress));
}

TEST(Life, IsNotTheClientsWork) {
  EXPECT_FALSE(counts(compute));
  base::DefaultArithmetic call_into_sbx;
  const base::DefaultArithmetic::Pause callback(call_into_sbx);
  EXPECT_FALSE(counts(compute));
}

TEST(Life, IsNotAnEndlessLoopOfShortCalls) {
  EXPECT_FALSE(counts([] {
    const base::DefaultArithmetic call_into_sbx;
    compute();
    wait_once();
    note_progress();
  }));
}

TEST(Life, IsNotPollingButWhatAWaitReceives) {
  const WorkScope own(Work::own);
  const WorkScope wait(Work::wait);
  EXPECT_FALSE(counts(compute));
  EXPECT_FALSE(counts([] {
    const WorkScope hook(Work::own);
    compute();
    wait_once();
    call_client();
  }));
  EXPECT_TRUE(counts(note_progress));
}

TEST(Life, IsNotASleepInSbxsOwnCode) {
  std::promise<void> has_begun;
  std::promise<void> may_end;
  const std::jthread sleeper([&] {
    const WorkScope own(Work::own);
    has_begun.set_value();
    may_end.get_future().wait();
  });
  has_begun.get_future().wait();
  EXPECT_FALSE(counts(compute));
  may_end.set_value();
}

TEST(Life, InAStepIsOnlyACallThatOutlastsTheLastStep) {
  const auto step = [](int looks) {
    const WorkScope whole(Work::step);
    const WorkScope exchange(Work::own);
    pass_looks(looks);
    return counts(note_progress);
  };
  EXPECT_TRUE(step(20));
  EXPECT_FALSE(step(10));
  EXPECT_TRUE(step(30));
}

/// Whether a slow exchange on `object` shows life by any kind of work.
bool exchange_counts(const int& object) {
  const ClientsExchange repeatable(&object);
  const base::DefaultArithmetic call_into_sbx;
  return counts(compute) || counts(wait_once) || counts(call_client) || counts(note_progress);
}

void take_short_step() { const WorkScope step(Work::step); }

TEST(Life, IsNoExchangeThatTheClientRepeats) {
  const int first = 1;
  const int second = 2;
  const auto only_first_calls_count = [&] {
    EXPECT_TRUE(exchange_counts(first));
    EXPECT_FALSE(exchange_counts(first));
    EXPECT_TRUE(exchange_counts(second));
    EXPECT_FALSE(exchange_counts(first));
    EXPECT_FALSE(exchange_counts(second));
  };
  take_short_step();
  only_first_calls_count();
  {
    const WorkScope step(Work::step);
    only_first_calls_count();
  }
  only_first_calls_count();
  take_short_step();
}

TEST(Life, IsAnyExchangeThatSbxRepeats) {
  const int object = 0;
  const WorkScope own(Work::own);
  EXPECT_TRUE(exchange_counts(object));
  EXPECT_TRUE(exchange_counts(object));
}

}  // namespace
}  // namespace sbx
