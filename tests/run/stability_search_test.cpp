// Random solvers near instability, with pumps, plans in several orders and restarts at any step.
// It prints a line for each. SBX_SEARCH="FIRST COUNT" tries other seeds.
#include <gtest/gtest.h>

#include <array>
#include <iostream>
#include <sstream>

#include "dice.hpp"
#include "membrane.hpp"
#include "shot.hpp"

namespace sbx::test {
namespace {

struct Client {
  Script script;
  Options options;
  bool single = false;
  std::vector<Ending> endings;
  bool sound = false;  ///< Leapfrog or staggered, and stable: it must be lossy in one pass.
};

void draw_medium(Dice& dice, Client& client) {
  Medium& medium = client.script.medium;
  medium.family = static_cast<Family>(dice.below(5));
  medium.side = dice.count(28, 48);
  medium.period = dice.scale(25, 80);
  const bool heun = medium.family == Family::heun;
  const bool acoustic = medium.family <= Family::staggered;
  client.script.steps = heun ? dice.count(600, 4000) : dice.count(200, 1500);
  client.sound = medium.family <= Family::elastic;

  if (client.sound && dice.chance(acoustic ? 0.3 : 0.7)) {
    medium.cpml = dice.scale(0.1, 0.5);
  } else if (dice.chance(0.5)) {
    medium.sponge = dice.scale(0.002, heun ? 0.3 : 0.1);
  }
  if (acoustic && dice.chance(0.2)) medium.quality = dice.scale(20, 500);
  client.script.reports = acoustic && medium.cpml == 0 && medium.quality == 0 && dice.chance(0.5);
  if (heun) {
    medium.period *= 3;
    medium.speed = dice.between(0.25, medium.sponge > 0 ? 0.5 : 0.35);
    medium.hyperviscosity = dice.scale(0.004, 0.08);
  } else if (medium.family == Family::elastic && dice.chance(0.6)) {
    medium.stiffness = {dice.between(0.23, 0.29), dice.between(0.07, 0.12), dice.between(0.1, 0.27),
                        dice.between(0.04, 0.12)};
    client.sound = medium.cpml == 0;
  } else if (dice.chance(0.4) && medium.family == Family::elastic) {
    // Where the sea floor runs into a CPML, this scheme blows up with no sbx at all.
    medium.water = true;
    client.sound = medium.cpml == 0;
  } else if (dice.chance(0.5)) {
    medium.gain = dice.scale(3, 80) / static_cast<double>(client.script.steps);
    client.sound = false;
  }
}

// A slow stream that amplifies the waves of one lane until they leave.
void draw_lane(Dice& dice, Medium& medium) {
  medium.side *= 2;
  medium.speed = dice.scale(0.03, 0.15);
  medium.sponge = 0.3;
  medium.hyperviscosity = dice.scale(0.02, 0.5);
  medium.drag = dice.scale(1e-4, 5e-3);
  medium.lane_gain =
      medium.drag + dice.between(2, 7) * medium.speed / static_cast<double>(medium.side - 16);
}

void draw_habits(Dice& dice, Client& client) {
  Script& script = client.script;
  script.amplitude = dice.scale(1e-6, 1e6);
  script.hums = dice.chance(0.3);
  script.busy_output = dice.chance(0.3);
  script.look_unit = dice.scale(1e-4, 1e4);
  script.numbered = dice.chance(0.5);
  if (!script.numbered) return;
  if (dice.chance(0.25)) {
    const auto first = dice.below(script.steps);
    script.pumped = {first, dice.count(1, 4), first + dice.count(1, 60) - 1};
    script.pump = 1 + dice.scale(1e-3, 3);
    client.sound = false;
  }
  for (Steps* looks : {&script.look_before, &script.look_after}) {
    if (!dice.chance(0.3)) continue;
    const auto first = dice.chance(0.5) ? 0 : dice.below(script.steps);
    *looks = {first, dice.count(1, 500), script.steps};
  }
}

void draw_endings(Dice& dice, Client& client) {
  const auto steps = client.script.steps;
  bool requested = false;
  for (std::int64_t done = 0; done < steps && dice.chance(0.55);) {
    const auto kind = static_cast<Ending::Kind>(dice.below(3));
    if (kind == Ending::Kind::crash) {
      client.options.checkpoint.every_steps = dice.count(30, 400);
      client.endings.push_back({kind, 1 + dice.below(3 * steps)});
      done = steps;
    } else {
      // The first step, the last, one that looks, and any.
      const std::array choices{done + 1, steps, client.script.look_before.first,
                               done + 1 + dice.below(steps - done)};
      done = std::max(done + 1, choices.at(std::min<std::int64_t>(dice.below(6), 3)));
      // A request takes some steps to be heard, which may be past a last step that is near.
      if (kind == Ending::Kind::finish && requested) done = steps;
      requested = requested || kind == Ending::Kind::request;
      client.endings.push_back({kind, done});
    }
  }
}

Client draw(unsigned seed) {
  Dice dice(seed);
  Client client;
  draw_medium(dice, client);
  draw_habits(dice, client);
  client.single = dice.chance(0.5);
  client.options = {
      .tolerance = dice.chance(0.5) ? 1e-3 : dice.scale(client.single ? 3e-4 : 1e-6, 1e-2),
      .steps = client.script.steps,
      .compress = Compress::always,
      .progress = nullptr};
  client.options.checkpoint.tolerance = client.options.tolerance;
  draw_endings(dice, client);
  if (dice.chance(0.25)) {
    client.script.encore = client.script.steps - dice.below(client.script.steps / 2);
    client.script.encore_gain = dice.scale(1, 1e5);
  }
  if (client.script.medium.family == Family::heun && dice.chance(0.5))
    draw_lane(dice, client.script.medium);
  if (dice.chance(0.5)) client.options.fading_db = 0;
  return client;
}

std::ostream& operator<<(std::ostream& out, const Steps& steps) {
  if (steps.last < 0) return out << "no";
  return out << steps.first << ":" << steps.last << ":" << steps.every;
}

std::string describe(const Client& client) {
  const Script& s = client.script;
  const Medium& m = s.medium;
  std::ostringstream text;
  text.precision(3);
  text << std::array{"leapfrog", "staggered", "elastic", "rk4", "heun"}.at(
              static_cast<std::size_t>(m.family))
       << (client.sound ? " sound " : " unsound ") << (client.single ? "float" : "double")
       << ", side " << m.side << ", steps " << s.steps << ", tolerance " << client.options.tolerance
       << ", sponge " << m.sponge << ", cpml " << m.cpml << ", Q " << m.quality << ", gain "
       << m.gain << ", lane " << m.lane_gain << ", drag " << m.drag << ", water " << m.water
       << ", c33 " << m.stiffness[2] << ", hums " << s.hums << ", encore " << s.encore << " x"
       << s.encore_gain << ", busy output " << s.busy_output << ", reports " << s.reports
       << ", numbered " << s.numbered << ", pump " << s.pumped << ", looks " << s.look_before << " "
       << s.look_after << ", ends";
  for (const auto& [kind, at] : client.endings) {
    text << " " << std::array{"finish", "request", "crash"}.at(static_cast<std::size_t>(kind))
         << "@" << at;
  }
  return text.str();
}

struct Outcome {
  std::string told;
  std::string fault{};
};

template <class T>
Outcome judge(Client client) {
  const Folder folder;
  client.options.checkpoint.folder = folder.path;
  Shot<T> shot(client.script, client.options);
  std::optional<Statistics> statistics;
  double error = 0;
  const auto start = [&](Ending ending) {
    statistics = shot.start(ending);
    if (statistics) error = std::max(error, shot.worst_error() / client.options.tolerance);
  };
  // A stop that came too late for one start is heard by the next, and a held loop may ask for one.
  constexpr int kMostStarts = 4;
  try {
    for (const Ending ending : client.endings) start(ending);
    statistics.reset();
    for (int n = 0; n < kMostStarts && !statistics; ++n) start({.at = client.script.steps});
  } catch (const Error& refusal) {
    return {"refused", refusal.what()};
  }
  if (!statistics) return {"endless", "it never ends"};
  Outcome outcome{std::string(name_of(statistics->verdict.tier)) + " " +
                  std::to_string(statistics->verdict.extra_steps) + " given_up " +
                  std::to_string(statistics->steps_given_up) + " error " + std::to_string(error)};
  if (client.sound && (statistics->lossy_uses == 0 || statistics->steps_given_up > 0)) {
    outcome.fault = "not lossy in one pass: " + statistics->why_exact;
  }
  if (!(error <= 1)) outcome.fault = "outside its tolerance";
  return outcome;
}

TEST(StabilitySearch, NoRunEndsOutsideItsTolerance) {
  std::vector<unsigned> failed;
  auto all = seeds(20);
  // In 204 a CPML lets errors rise gently. In 265 an error cancels the last of the field.
  if (all.front() == 0) all.insert(all.end(), {204, 265});
  for (const unsigned seed : all) {
    const Client client = draw(seed);
    const auto [told, fault] = client.single ? judge<float>(client) : judge<double>(client);
    if (!fault.empty()) failed.push_back(seed);
    if (world_rank() != 0) continue;
    std::cout << told << ", seed " << seed << ": " << describe(client)
              << (fault.empty() ? "" : " FAULT: ") << fault << '\n'
              << std::flush;
  }
  EXPECT_EQ(failed, std::vector<unsigned>());
}

}  // namespace
}  // namespace sbx::test
