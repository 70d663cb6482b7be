// A rank that is stuck in any of the client's functions must show no life.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>
#include <string>

#include "base/life.hpp"
#include "sbx/fft.hpp"
#include "sbx/run.hpp"

namespace sbx::test {
namespace {

TEST(Callbacks, AreNeverTakenForSbxsOwnWork) {
  std::map<std::string, std::set<Work>> seen;
  const auto note = [&](const char* name) { seen[name].insert(WorkScope::current()); };
  const Index3 grid{8, 4, 4};
  std::vector<double> u(volume(grid));
  std::vector<double> model(u.size(), 1);
  Options options{.steps = 6};
  options.checkpoint.folder = testing::TempDir() + "callbacks-" + std::to_string(getpid());
  options.checkpoint.fingerprint = "callbacks";
  options.checkpoint.every_steps = 2;
  options.checkpoint.copies = 1;
  for (const int last_step : {4, 6}) {
    sbx::Run run(MPI_COMM_WORLD, options);
    run.protect(
        Field<double>{.name = "u", .values = std::span(u), .grid = grid, .box = {{}, grid}});
    run.protect(Bytes{.name = "sum",
                      .save = [&] { return note("save"), std::vector<std::byte>(8); },
                      .load = [&](auto) { note("load"); },
                      .per_rank = PerRank::share,
                      .clear = [&] { note("clear"); }});
    run.input("model", std::as_bytes(std::span(model)),
              [&](auto bytes) { return note("parts"), one_part_of(Numbers::unknown)(bytes); });
    run.output_steps({.every = 1});
    Fft<double> fft(run, {grid, {1, 1, 1}, {{}, grid}});
    auto filter = fft.plan({{.symbol = {.radial = [&](double) { return note("radial"), 1.0; },
                                        .any = [&](auto...) { return note("any"), 1.0; }}}});
    run.solve({
        .sources = [&](auto) { return note("sources"), std::vector{1.0}; },
        .advance =
            [&](auto amplitudes) {
              filter.apply({u}, [&](auto, auto) { note("update"); });
              note("advance");
              u[0] += amplitudes[0];
            },
        .energy = [&] { return note("energy"), u[0] * u[0]; },
        .traces = {.receivers = {0},
                   .sample = [&](auto samples) { note("sample"), samples[0] = u[0]; },
                   .add_known_terms = [&](auto&, auto&) { note("add_known_terms"); },
                   .are_terms_ready = [&] { return note("are_terms_ready"), true; }},
        .after_step = [&](auto) { note("after_step"); },
        .before_steps = [&](auto) { note("before_steps"); },
        .last_step = last_step,
        .bearable = [&] { return note("bearable"), 1.0; },
    });
    note("between runs");
    u[0] = 0;
  }
  std::filesystem::remove_all(options.checkpoint.folder);
  EXPECT_THAT(seen, testing::SizeIs(17));
  EXPECT_THAT(seen, testing::Each(testing::Pair(testing::_, std::set{Work::clients})));
}

}  // namespace
}  // namespace sbx::test
