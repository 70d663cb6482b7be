#include "run/stage_log.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <vector>

namespace sbx::run {
namespace {

TEST(StageLog, KeepsTheStepsOfEveryRunOfAProcess) {
  const auto folder =
      std::filesystem::temp_directory_path() / ("sbx-stages-" + std::to_string(getpid()));
  std::filesystem::create_directories(folder);
  std::ofstream(folder / "stages-0.csv") << "an earlier job's\n";
  {
    StageLog outer(folder, 0, "a");
    outer.end_step(1);
    StageLog(folder, 0, "a").end_step(2);
    outer.end_step(3);
  }
  StageLog(folder, 0, "a").end_step(4);

  std::ifstream file(folder / "stages-0.csv");
  std::vector<std::string> steps;
  for (std::string line; std::getline(file, line);) steps.push_back(line.substr(0, line.find(',')));
  EXPECT_EQ(steps, (std::vector<std::string>{"step", "1", "2", "3", "4"}));
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace sbx::run
