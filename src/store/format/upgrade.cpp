#include "store/format/upgrade.hpp"

#include <algorithm>
#include <sstream>
#include <utility>

namespace sbx::checkpoint {

std::optional<Manifest> read_manifest(std::span<const std::byte> bytes, const SetId& id) {
  std::optional<Manifest> manifest = unseal_if_whole<Manifest>(bytes);
  if (!manifest || manifest->id() != id) return std::nullopt;
  for (const PieceSet& set : manifest->sets) {
    if (set.is_of_series()) manifest->inline_parts[set.id] = set;
  }
  std::erase_if(manifest->sets, [](const PieceSet& set) { return set.is_of_series(); });
  return manifest;
}

std::optional<bool> shows_erasure_after_end(const std::string& log) {
  std::istringstream lines(log);
  std::optional<bool> has_erased;
  bool has_ended = false;
  for (std::string line; std::getline(lines, line);) {
    const auto is = [&](const char* event) { return line.find(event) != std::string::npos; };
    if (has_ended && is(R"("files_deleted")")) return true;
    has_ended = is(R"("run_finished")") || (has_ended && !is(R"("store_claimed")"));
    if (has_ended) has_erased = false;
  }
  return has_erased;
}

void discard_erased_parts(Manifest& manifest,
                          const std::function<bool(const PieceSet&)>& has_no_files,
                          const std::vector<std::optional<bool>>& logs) {
  const bool has_erased = std::ranges::count(logs, true) > 0;
  if (!has_erased && std::ranges::count(logs, false) > 0) return;
  auto& held = manifest.inline_parts;
  for (const SeriesIndex& index : manifest.series) {
    std::vector<SetId> gone;
    for (const auto& part : index.parts) {
      if (held.contains(part.set) && has_no_files(held[part.set])) {
        gone.push_back(part.set);
      } else if (!has_erased) {
        gone.clear();
      }
    }
    for (const SetId& id : gone) {
      manifest.discarded.push_back(id);
      held.erase(id);
    }
  }
  manifest.tidy_discarded();
}

}  // namespace sbx::checkpoint
