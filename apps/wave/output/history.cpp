#include "output/history.hpp"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <span>

#include "input/run_file.hpp"
#include "output/cbor.hpp"
#include "output/energies.hpp"

namespace wave {
namespace {

double total(std::span<const float> times_s) {
  return std::accumulate(times_s.begin(), times_s.end(), 0.0);
}

/// By nearest rank.
double percentile(std::span<const float> times_s, double share) {
  std::vector<float> sorted(times_s.begin(), times_s.end());
  const auto nth = sorted.begin() + std::llround(std::ceil(share * sorted.size())) - 1;
  std::ranges::nth_element(sorted, nth);
  return *nth;
}

}  // namespace

sbx::Bytes History::checkpointed() {
  const auto save = [this]() -> std::vector<std::byte> {
    if (step_s_.empty()) return {};
    return to_cbor({{"wall_s", earlier_wall_s_ + since_start_.seconds()},
                    {"step_s", step_s_},
                    {"series", series_},
                    {"command", settings_.job_inputs.command},
                    {"files", settings_.job_inputs.files},
                    {"snapshot_every_steps", settings_.snapshot_every_steps},
                    {"as_series", settings_.snapshot_bound.has_value()},
                    {"stretches", stretches_},
                    {"near_field_steps", near_field_steps},
                    {"unwritten_snapshots", unwritten_snapshots},
                    {"snapshot_steps", snapshot_steps}});
  };
  const auto load = [this](std::span<const std::byte> bytes) {
    const auto saved = from_cbor(bytes);
    if (saved.value("command", "") == settings_.job_inputs.command &&
        saved.value("files", "") != settings_.job_inputs.files) {
      throw inputs_have_changed();
    }
    saved.at("wall_s").get_to(earlier_wall_s_);
    saved.at("step_s").get_to(step_s_);
    saved.at("snapshot_steps").get_to(snapshot_steps);
    unwritten_snapshots = saved.value("unwritten_snapshots", decltype(unwritten_snapshots)());
    near_field_steps = saved.value("near_field_steps", std::int64_t{0});
    const auto every = settings_.snapshot_every_steps;
    had_other_snapshots =
        saved.value("snapshot_every_steps", snapshot_steps.size() > 1 ? every : 0) != every ||
        (!settings_.snapshot_bound && saved.value("as_series", false));
    series_ = saved.at("series");
    stretches_ = saved.value("stretches", decltype(stretches_)());
    // Steps of 0.3 have no number, but no others took just their times.
    stretches_.try_emplace(1, XXH3_64bits(step_s_.data(), std::span(step_s_).size_bytes()));
    first_step_ = std::ssize(step_s_);
  };
  // It has times, and says which snapshots were taken. No field, trace or energy depends on it.
  return {.name = "history", .save = save, .load = load, .is_note = true};
}

void History::add_step(double seconds, const sbx::Statistics& statistics) {
  if (std::ssize(step_s_) == first_step_) {
    std::random_device random;
    stretches_[first_step_ + 1] = std::uniform_int_distribution<std::uint64_t>()(random);
  }
  step_s_.push_back(static_cast<float>(seconds));
  if (step_s_.size() % Energies::kEverySteps != 0) return;
  series_.push_back({{"step", step_s_.size()},
                     {"budget_used", statistics.budget_used},
                     {"error_estimate", statistics.error_estimate},
                     {"bytes_raw", statistics.bytes_raw},
                     {"bytes_sent", statistics.bytes_sent}});
}

std::string History::origin(std::int64_t step) const {
  const auto next = stretches_.upper_bound(step);
  return next == stretches_.begin() ? "" : fmt::format("{:016x}-{}", std::prev(next)->second, step);
}

bool History::includes(std::string_view origin) const {
  return std::ranges::any_of(stretches_, [&](const auto& stretch) {
    return origin.starts_with(fmt::format("{:016x}-", stretch.second));
  });
}

void History::clear() {
  stretches_.clear();
  step_s_.clear();
  series_.clear();
  snapshot_steps.clear();
  unwritten_snapshots.clear();
  first_step_ = 0;
}

void History::summarise(nlohmann::json& summary) const {
  const std::span<const float> all = step_s_;
  const auto this_start = all.subspan(first_step_);
  const auto timed_steps = this_start.empty() ? all : this_start;
  summary["steps"] = all.size();
  summary["first_step"] = first_step_;
  summary["wall_s"] = earlier_wall_s_ + since_start_.seconds();
  summary["steps_s"] = total(this_start);
  summary["step_s_p50"] = percentile(timed_steps, 0.5);
  summary["step_s_p99"] = percentile(timed_steps, 0.99);
  summary["step_s_max"] = percentile(timed_steps, 1);
  summary["last_quarter_s"] = total(all.subspan(all.size() * 3 / 4));
  summary["snapshot_steps"] = snapshot_steps;
  summary["series"] = series_;
  auto& step_s = summary["step_s"] = nlohmann::json::array();
  for (const double seconds : all) step_s.push_back(std::round(seconds * 1e6) / 1e6);
}

}  // namespace wave
