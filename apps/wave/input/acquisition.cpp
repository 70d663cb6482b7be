#include "input/acquisition.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "input/wavelet_file.hpp"
#include "physics/near_field.hpp"

namespace wave {
namespace {

Table read_table(const TableFile& file, const Table::Names& required,
                 const Table::Names& optional) {
  auto table = Table::read(file, required, optional);
  if (!table.others().empty()) {
    fmt::print("{}: these columns are not read: {}\n", file.path.string(),
               fmt::join(table.others(), ", "));
  }
  return table;
}

std::int64_t shot_in(const Table& table, std::size_t row) {
  constexpr auto kMostInSegy = std::numeric_limits<std::int32_t>::max();
  const double shot = table.at(row, "shot");
  if (shot == std::floor(shot) && shot >= 0 && shot <= kMostInSegy) return std::llround(shot);
  table.refuse(
      row, fmt::format("shot is {}, but must be a whole number from 0 to {}", shot, kMostInSegy));
}

Point point_in(const Table& table, std::size_t row, const Problem& problem) {
  const Vector3 position_m{table.at(row, "x_m"), table.at(row, "y_m"), table.at(row, "z_m")};
  return locate(position_m, problem,
                [&](const std::string& fault) { table.refuse(row, "the position " + fault); });
}

/// The run starts from rest at time 0, and would drop what a source fires before.
std::string why_cut_off(const Source& source, const SampledWavelet& wavelet) {
  constexpr double kQuiet = 0.01;
  // Before its peak, where a Ricker wavelet has that share of it.
  constexpr double kRickerPeriods = 0.855;
  double onset_s = -kRickerPeriods / source.peak_hz;
  if (const auto& samples = wavelet.samples; !samples.empty()) {
    const auto is_loud = [least = kQuiet * wavelet.peak()](double x) {
      return std::abs(x) > least;
    };
    onset_s = wavelet.first_s +
              (std::ranges::find_if(samples, is_loud) - samples.begin()) * wavelet.interval_s;
  }
  constexpr double kRoundOff = 1e-9;
  if (onset_s + source.delay_s >= -kRoundOff * std::abs(onset_s)) return "";
  const double first_s = wavelet.samples.empty() ? -1.2 / source.peak_hz : wavelet.first_s;
  return fmt::format(
      "the wavelet begins before time 0, where the run starts, and would be cut off. Add {:.4g} to "
      "its delay_s",
      -first_s - source.delay_s);
}

/// Returns whether there was anything to say. `name` gives the receiver's place in the input.
bool warn_of_false_event(const Problem& problem, std::span<const Source> sources,
                         const Point& receiver, const std::function<std::string()>& name) {
  const auto is_cause = [&](const Source& source) {
    return keeps_false_event(problem, source.point, receiver);
  };
  if (std::ranges::none_of(sources, is_cause)) return false;
  fmt::print(
      "{} {}\n", name(),
      problem.between_nodes
          ? "is at a source, where the true field is infinite. Any such trace is wrong while "
            "the source fires; move the receiver by a hundredth of a cell or more"
          : "is near a source or in line with one. Any such trace has a false event while "
            R"(the source fires; set positions = "exact" to remove it)");
  return true;
}

}  // namespace

Acquisition::Acquisition(const Team& team, Settings settings)
    : team_(team), settings_(std::move(settings)) {
  auto& problem = settings_.problem;
  const auto on_root = [&](const std::function<void()>& read) {
    team.agree([&] {
      if (team.is_root()) read();
    });
  };
  if (const auto& file = settings_.wavelet_file) {
    auto& [first_s, interval_s, samples] = problem.wavelet;
    on_root([&] { problem.wavelet = read_wavelet(*file); });
    const auto times = team.broadcast(std::vector{first_s, interval_s});
    problem.wavelet = {times[0], times[1], team.broadcast(std::move(samples))};
    settings_.wavelet->peak_hz = problem.wavelet.typical_hz();
    for (auto& source : problem.sources) source.peak_hz = settings_.wavelet->peak_hz;
  }
  if (settings_.wavelet) {
    team.agree([&] {
      if (problem.sources.empty()) return;
      const auto first = std::ranges::min(problem.sources, {}, &Source::delay_s);
      if (const auto why = why_cut_off(first, problem.wavelet); !why.empty())
        throw bad_input("{}", why);
    });
  }
  if (const auto& file = settings_.shots_file) {
    on_root([&] { read_shots(*file); });
    shots_ = team.broadcast(std::move(shots_));
  }
  if (const auto& file = settings_.receivers_file) on_root([&] { read_receivers(*file); });
  for (std::size_t i = 0;
       team.is_root() && !settings_.receivers_file && i < problem.receivers.size(); ++i) {
    if (warn_in_any_shot(problem.receivers[i], [&] { return fmt::format("receivers_m[{}]", i); }))
      break;
  }
}

bool Acquisition::warn_in_any_shot(const Point& receiver,
                                   const std::function<std::string()>& name) const {
  const auto warn = [&](const std::vector<Source>& sources) {
    return warn_of_false_event(settings_.problem, sources, receiver, name);
  };
  return warn(settings_.problem.sources) ||
         std::ranges::any_of(sources_, [&](const auto& shot) { return warn(shot.second); });
}

void Acquisition::read_shots(const TableFile& file) {
  const auto table = read_table(file, {"shot", "x_m", "y_m", "z_m"}, {"delay_s", "amplitude"});
  for (std::size_t row = 0; row < table.rows(); ++row) {
    const auto shot = shot_in(table, row);
    if (!sources_.contains(shot)) shots_.push_back(shot);
    sources_[shot].push_back(settings_.wavelet->fired(point_in(table, row, settings_.problem),
                                                      table.find(row, "delay_s").value_or(0),
                                                      table.find(row, "amplitude").value_or(1)));
    if (const auto why = why_cut_off(sources_[shot].back(), settings_.problem.wavelet);
        !why.empty())
      table.refuse(row, why);
  }
}

void Acquisition::read_receivers(const TableFile& file) {
  const auto table = read_table(file, {"x_m", "y_m", "z_m"}, {"shot"});
  auto& of_all_shots = settings_.problem.receivers;
  bool has_warned = false;
  std::optional<std::size_t> blank_below_a_shot;
  for (std::size_t row = 0; row < table.rows(); ++row) {
    const auto name = [&] {
      return fmt::format("{}, line {}: the receiver", file.path.string(), table.line(row));
    };
    const Point point = point_in(table, row, settings_.problem);
    if (!table.find(row, "shot")) {
      if (!receivers_.empty()) blank_below_a_shot = row;
      of_all_shots.push_back(point);
      has_warned = has_warned || warn_in_any_shot(point, name);
      continue;
    }
    if (blank_below_a_shot) {
      table.refuse(*blank_below_a_shot,
                   "shot is blank, which could mean the shot above or all shots; fill it in, or "
                   "put the receivers of all shots first or last");
    }
    const auto shot = shot_in(table, row);
    if (!sources_.contains(shot))
      table.refuse(row, fmt::format("shot {} is in no table of shots", shot));
    first_own_receiver_ = std::ssize(of_all_shots);
    receivers_[shot].push_back(point);
    has_warned = has_warned || warn_of_false_event(settings_.problem, sources_[shot], point, name);
  }
  for (const auto shot : shots_) {
    if (of_all_shots.empty() && !receivers_.contains(shot))
      throw bad_input("{} has no receiver for shot {}", file.path.string(), shot);
  }
}

Settings Acquisition::settings(std::optional<std::int64_t> shot) const {
  Settings settings = settings_;
  auto& problem = settings.problem;
  problem.shot = shot;
  if (shot) {
    if (team_.is_root()) problem.sources = sources_.at(*shot);
    if (const auto own = receivers_.find(*shot); own != receivers_.end()) {
      problem.receivers.insert(problem.receivers.begin() + first_own_receiver_, own->second.begin(),
                               own->second.end());
    }
    problem.sources = team_.broadcast(std::move(problem.sources));
    if (auto& archive = settings.options.checkpoint.archive; !archive.empty())
      archive /= folder_of_shot(*shot);
  }
  if (settings.receivers_file) problem.receivers = team_.broadcast(std::move(problem.receivers));
  return settings;
}

}  // namespace wave
