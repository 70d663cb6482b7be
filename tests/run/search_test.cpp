// Random clients, right and wrong. SBX_SEARCH="FIRST COUNT" tries other seeds than the first 60.
#include <gtest/gtest.h>

#include <sstream>

#include "dice.hpp"
#include "membrane.hpp"

namespace sbx::test {
namespace {

struct Client {
  Traits traits;
  Options options;
  bool single = false;
  std::vector<std::int64_t> stops;
  bool linear = true;  ///< And steady, and checked, so that it must be compressed.
  bool right = true;   ///< So that it must not be refused.
};

bool may_lose(const Traits& traits) {
  return traits.loop == Loop::solve || traits.loop == Loop::busy_output;
}

void draw_physics(Dice& dice, Client& client) {
  Traits& traits = client.traits;
  traits.grid = {dice.count(9, 30), dice.count(9, 30), dice.chance(0.2) ? 1 : dice.count(4, 16)};
  traits.steps = dice.count(100, 700);
  const double size = dice.scale(1e-6, 1e6);
  traits.amplitude = dice.chance(0.5) ? size : 0;
  if (traits.amplitude == 0 || dice.chance(0.2)) traits.source = 10 * size;
  traits.source_delay = dice.scale(20, traits.amplitude == 0 ? 80 : 40);
  if (dice.chance(0.4)) traits.damping = dice.scale(1e-4, 2e-2);
  if (dice.chance(0.4)) traits.contrast = dice.scale(0.05, 20);
  if (dice.chance(0.2)) traits.memory = Memory::protected_too;
  if (dice.chance(0.3)) traits.buffers = Buffers::followed;
  traits.tracks_peak = dice.chance(0.1);
  traits.protects_model = dice.chance(0.1);
  traits.loop = dice.chance(0.5) ? Loop::solve : Loop::busy_output;
  traits.form = static_cast<Form>(dice.below(3));
  if (dice.chance(0.2)) traits.report_unit = dice.scale(1e-4, 1e4);
  if (dice.chance(0.3)) traits.weight_unit = dice.scale(1e-4, 1e4);
  if (dice.chance(0.2)) traits.velocity_weight_unit = dice.scale(1e-12, 1e12);
  if (dice.chance(0.15)) traits.reports = Reports::totals;
  if (dice.chance(0.1)) traits.own_bound = 0.01;
  if (dice.chance(0.1)) traits.idle_force_weight = dice.chance(0.5) ? 0 : dice.scale(1e-3, 1e3);
}

void draw_trouble(Dice& dice, Client& client) {
  Traits& traits = client.traits;
  const double size = std::max(traits.amplitude, traits.source);
  const auto strikes = [&](bool& virtue) {
    const bool now = dice.chance(0.07);
    virtue = virtue && !now;
    return now;
  };
  if (strikes(client.linear)) traits.cubic = dice.scale(1e-6, 1e-2) / size / size;
  if (strikes(client.linear)) traits.gain = dice.scale(1e-3, 3e-2);
  if (traits.cubic == 0 && strikes(client.linear)) traits.background = size * dice.scale(10, 1e4);
  if (strikes(client.linear)) traits.filter_every = dice.count(5, 30);
  if (strikes(client.linear)) {
    traits.time_step = [depth = dice.scale(1e-4, 3e-2), pace = dice.scale(0.1, 3)](std::int64_t n) {
      return 1 + depth * std::sin(pace * static_cast<double>(n));
    };
  }
  if (strikes(client.linear)) {
    traits.time_step = [start = dice.scale(10, 600)](std::int64_t n) {
      return std::clamp(0.1 + (static_cast<double>(n) - start) / 200, 0.1, 1.0);
    };
  }
  if (!traits.own_bound && strikes(client.linear)) {
    traits.loop = dice.below(3) < 2 ? Loop::no_energy : Loop::untested;
  }
  if (traits.loop != Loop::untested && strikes(client.right)) traits.memory = Memory::forgotten;
  if (strikes(client.right)) traits.buffers = Buffers::swapped;
  if (traits.loop != Loop::untested && strikes(client.right)) traits.own_clock = true;
  if (!may_lose(traits) && strikes(client.right)) traits.reports = Reports::only_rank_0;
  // Only test steps can find state that is not protected.
  if (traits.loop == Loop::untested && traits.buffers == Buffers::swapped)
    traits.loop = Loop::no_energy;
  // This form alone cannot see the time.
  const bool timed = traits.time_step || traits.filter_every > 0;
  if (timed && traits.form == Form::amplitudes) traits.form = Form::time_as_amplitude;
  if (traits.own_clock) traits.form = Form::numbered;
}

Client draw(unsigned seed) {
  Dice dice(seed);
  Client client;
  draw_physics(dice, client);
  draw_trouble(dice, client);
  client.single = dice.chance(0.5);
  client.options = {.tolerance = dice.scale(client.single ? 3e-4 : 1e-6, 1e-2),
                    .steps = client.traits.steps * (dice.chance(0.3) ? 10 : 1),
                    .compress = Compress::always,
                    .progress = nullptr};
  client.options.checkpoint.tolerance = client.options.tolerance;
  if (!may_lose(client.traits)) client.options.checkpoint.fingerprint = "one problem";
  for (std::int64_t stop = 0; dice.chance(0.5) && stop < client.traits.steps;) {
    stop = std::min(stop + dice.count(1, 700), client.traits.steps);
    client.stops.push_back(stop);
  }
  return client;
}

std::string describe(const Client& client) {
  const Traits& t = client.traits;
  std::ostringstream text;
  text << t.grid[0] << "x" << t.grid[1] << "x" << t.grid[2]
       << (client.single ? " float" : " double") << ", loop " << static_cast<int>(t.loop)
       << ", form " << static_cast<int>(t.form) << ", steps " << t.steps << ", stops "
       << client.stops.size() << ", amplitude " << t.amplitude << ", background " << t.background
       << ", source " << t.source << " at " << t.source_delay << ", damping " << t.damping
       << ", contrast " << t.contrast << ", cubic " << t.cubic << ", gain " << t.gain << ", filter "
       << t.filter_every << ", time step " << (t.time_step ? t.time_step(99) : 1) << ", memory "
       << static_cast<int>(t.memory) << ", own clock " << t.own_clock << ", idle force "
       << t.idle_force_weight.value_or(-1) << ", weights " << t.weight_unit;
  return text.str();
}

template <class T>
void judge(Client client) {
  const Folder folder;
  client.options.checkpoint.folder = folder.path;
  Membrane<T> exact({.compress = Compress::off, .progress = nullptr}, client.traits.without_sbx());
  exact.run_to(client.traits.steps);
  const double limit =
      client.options.tolerance * std::sqrt(static_cast<double>(client.traits.steps) /
                                           static_cast<double>(client.options.steps));
  client.stops.push_back(client.traits.steps);
  std::optional<Membrane<T>> run;
  try {
    for (const auto stop : client.stops) {
      run.emplace(saving_at(stop - 1, client.options), client.traits).run_to(stop);
      EXPECT_LE(run->error_along_the_way(exact), limit);
      if (run->steps_begun_at < stop - 1) folder.lose_the_result();
    }
  } catch (const Error& error) {
    EXPECT_FALSE(client.right) << error.what();
    return;
  }
  EXPECT_LE(run->error_against(exact), limit);
  const auto statistics = run->run.statistics();
  if (client.right && client.linear) {
    EXPECT_EQ(statistics.why_exact, "");
    EXPECT_EQ(statistics.lossy_uses, 2);
  }
}

TEST(Search, NoClientFinishesOutsideItsTolerance) {
  auto all = seeds(60);
  // It keeps a peak, and its first start ends while its source is still faint.
  if (all.front() == 0) all.push_back(663);
  // The source of its private clock is due only after its test steps.
  if (all.front() == 0) all.push_back(367);
  for (const unsigned seed : all) {
    const Client client = draw(seed);
    SCOPED_TRACE("seed " + std::to_string(seed) + ": " + describe(client));
    client.single ? judge<float>(client) : judge<double>(client);
  }
}

}  // namespace
}  // namespace sbx::test
