#include "output/energies.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "output/cbor.hpp"

namespace wave {

sbx::Bytes Energies::checkpointed(StepEnergies& steps) {
  // With fewer ranks than saved, one rank is given the shares of several.
  const auto add = [this, &steps](std::span<const std::byte> bytes) {
    const auto saved = from_cbor(bytes);
    const auto rows = saved.at("rows").get<std::vector<double>>();
    rows_.resize(std::max(rows_.size(), rows.size()));
    std::transform(rows.begin(), rows.end(), rows_.begin(), rows_.begin(), std::plus{});
    latest_ += saved.at("latest").get<double>();
    steps.add(saved.value("steps", StepEnergies::Shares()));
  };
  const auto save = [this, &steps] {
    return to_cbor({{"rows", rows_}, {"latest", latest_}, {"steps", steps.shares()}});
  };
  return {.name = "energies", .save = save, .load = add, .per_rank = sbx::PerRank::share};
}

void Energies::record(std::int64_t steps_done, double share) {
  latest_ = share;
  if (steps_done % kEverySteps != 0) return;
  rows_.resize(steps_done / kEverySteps);
  rows_.back() = share;
}

void Energies::write(const Team& team, const OutputFolder* folder, std::int64_t steps,
                     const std::string& origin) const {
  auto rows = rows_;
  rows.resize(steps / kEverySteps);
  if (steps % kEverySteps != 0) rows.push_back(latest_);
  team.sum_each(rows);
  if (folder == nullptr) return;
  std::string text = "step,energy\n";
  for (std::int64_t row = 0; row < std::ssize(rows); ++row) {
    text += fmt::format("{},{:.16e}\n", std::min((row + 1) * kEverySteps, steps), rows[row]);
  }
  folder->write("energy.csv", text, origin);
}

}  // namespace wave
