// Random surveys, whose model may change by one cell between shots. A process takes shot SBX_SHOT
// of each, under the folder SBX_SURVEYS. test_survey_search.py starts one for each shot.
#include <gtest/gtest.h>

#include <string>

#include "dice.hpp"
#include "membrane.hpp"

namespace sbx::test {
namespace {

namespace fs = std::filesystem;

struct Shot {
  Traits traits;
  Options options;
  bool single = false;
  std::int64_t saves_every = 0;  ///< If it is not 0, a rebuilt program resumes the last such save.
};

std::string setting(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  if (value == nullptr) throw std::runtime_error(std::string(name) + " is not set");
  return value;
}

OddCell draw_cell(Dice& dice, double size) {
  OddCell cell{.place = dice.uniform()};
  const auto kind = dice.below(3);
  if (kind == 0) cell.stiffness = 1 - dice.scale(1e-5, 0.999);
  if (kind == 1) cell.gain = dice.scale(1e-2, 1);
  if (kind == 2) cell.push = size * dice.scale(1e-5, 1e-2);
  return cell;
}

Shot draw(unsigned seed, int number) {
  Dice dice(seed);
  Shot shot{.traits = {}, .options = {}, .single = dice.chance(0.5)};
  Traits& traits = shot.traits;
  traits.grid = {dice.count(9, 24), dice.count(9, 24), dice.count(4, 12)};
  traits.steps = dice.count(100, 400);
  traits.amplitude = 0;
  traits.source = dice.scale(1e-6, 1e6);
  traits.source_delay = dice.scale(20, 80);
  if (dice.chance(0.6)) traits.damping = dice.scale(1e-4, 5e-2);
  if (dice.chance(0.4)) traits.contrast = dice.scale(0.05, 20);
  if (dice.chance(0.2)) traits.memory = Memory::protected_too;
  traits.form = static_cast<Form>(dice.below(2));
  if (dice.chance(0.7)) traits.receiver_place = dice.uniform();
  shot.options = {.tolerance = dice.scale(shot.single ? 3e-4 : 1e-6, 1e-2),
                  .steps = traits.steps,
                  .compress = Compress::always,
                  .progress = nullptr};
  for (int later = 0; later < number; ++later) {
    traits.source_node = dice.below(100);
    if (dice.chance(0.3)) traits.source *= dice.scale(1e-2, 1e2);
    if (traits.receiver_place && dice.chance(0.5)) traits.receiver_place = dice.uniform();
    if (dice.chance(0.5)) traits.cell = draw_cell(dice, traits.source);
    shot.saves_every = dice.chance(0.3) ? dice.count(50, 100) : 0;
  }
  return shot;
}

double trace_error(Run& run, Run& exact) {
  const auto samples = run.traces().samples;
  const auto truth = exact.traces().samples;
  double errors = 0;
  double squares = 0;
  for (std::size_t i = 0; i < truth.size(); ++i) {
    errors += std::pow(samples.at(i) - truth[i], 2);
    squares += std::pow(truth[i], 2);
  }
  return errors == 0 ? 0 : std::sqrt(errors / squares);
}

template <class T>
void judge(const Shot& shot, const fs::path& folder, const fs::path& folder_apart) {
  const Traits& traits = shot.traits;
  const auto in = [&](const fs::path& path) {
    Options options = saving_at(shot.saves_every, shot.options);
    options.checkpoint.folder = path;
    return options;
  };
  Membrane<T> exact({.compress = Compress::off, .progress = nullptr}, traits);
  exact.run_to(traits.steps);
  const auto expect_right = [&](Membrane<T>& run) {
    run.run_to(traits.steps);
    EXPECT_LE(run.error_against(exact), shot.options.tolerance);
    EXPECT_LE(run.error_along_the_way(exact), shot.options.tolerance);
    if (!traits.receiver_place) return;
    EXPECT_LE(trace_error(run.run, exact.run), 2 * shot.options.tolerance);
  };

  std::optional<Membrane<T>> run;
  expect_right(run.emplace(in(folder_apart), traits));
  const std::string found_alone = run->run.statistics().why_exact;
  expect_right(run.emplace(in(folder), traits));
  const std::string found = run->run.statistics().why_exact;
  EXPECT_EQ(found.empty(), found_alone.empty()) << found << found_alone;
  if (shot.saves_every == 0 || !found_alone.empty()) return;

  run.reset();
  lose_the_result(folder);
  Traits rebuilt = traits;
  rebuilt.other_last_digits = true;
  expect_right(run.emplace(in(folder), rebuilt));
}

TEST(Survey, NoShotGetsByOnWhatAnEarlierOneShowed) {
  const fs::path root = setting("SBX_SURVEYS");
  const std::string number = setting("SBX_SHOT");
  for (const unsigned seed : seeds(8)) {
    SCOPED_TRACE("seed " + std::to_string(seed) + ", shot " + number);
    const Shot shot = draw(seed, std::stoi(number));
    const fs::path folder = root / std::to_string(seed) / number;
    const fs::path apart = root / (std::to_string(seed) + "-apart-" + number);
    (shot.single ? judge<float> : judge<double>)(shot, folder, apart / "out");
    MPI_Barrier(MPI_COMM_WORLD);
    if (world_rank() != 0) continue;
    fs::remove_all(folder);
    fs::remove_all(apart);
  }
}

}  // namespace
}  // namespace sbx::test
