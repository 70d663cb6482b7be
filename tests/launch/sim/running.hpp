#pragma once

#include <gmock/gmock.h>

#include "cluster.hpp"

namespace sbx::launch::sim {

using namespace std::chrono_literals;

/// A cluster whose job has made its first steps.
struct Running : Cluster {
  explicit Running(int members, int spares = 0, const Program& given = {})
      : Cluster(members, spares, 1) {
    program = given;
    boot_all();
    EXPECT_TRUE(run_until_step(2s));
    run_for(2s);
  }

  [[nodiscard]] std::vector<MemberId> seats() const {
    const Seating seating(settings, last_view());
    std::vector<MemberId> members(seating.seats());
    for (int seat = 0; seat < seating.seats(); ++seat) members[seat] = seating.member(seat);
    return members;
  }

  void expect_exits(int exit_code, Time limit) {
    ASSERT_TRUE(run_until_all_left(limit));
    for (MemberId member = 0; member < settings.size(); ++member) {
      if (ending(member)) {
        EXPECT_EQ(ending(member)->exit_code, exit_code) << member;
      }
    }
  }

  void finish() {
    program.steps = 100;
    expect_exits(0, 15s);
  }
};

}  // namespace sbx::launch::sim
