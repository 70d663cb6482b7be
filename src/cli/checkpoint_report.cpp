#include "cli/checkpoint_report.hpp"

#include <fmt/format.h>

#include "sbx/error.hpp"

namespace sbx::cli {

using checkpoint::Catalog;

void StoreArguments::add_to(CLI::App& app) {
  app.add_option("stores,--store", paths, "Stores, an archive, or a folder with stores inside it")
      ->required();
  app.add_option("--step", step, "Only the checkpoint of this step");
  app.add_option("--folder", folder,
                 "Of several runs in the stores, the one with this output folder");
  app.add_flag("--json", json, "Print JSON");
}

std::vector<const Catalog::Checkpoint*> StoreArguments::choose(const Catalog& catalog) const {
  std::vector<const Catalog::Checkpoint*> chosen;
  for (const auto& checkpoint : catalog.checkpoints()) {
    if (!step || checkpoint.id.step == *step) chosen.push_back(&checkpoint);
  }
  if (step && chosen.empty()) {
    throw Error(Exit::bad_input,
                fmt::format("step {} has no checkpoint; sbx ls lists them", *step));
  }
  return chosen;
}

Json describe(const Catalog::Checkpoint& checkpoint) {
  Json json{{"name", set_name(checkpoint.id)},
            {"step", checkpoint.id.step},
            {"incarnation", checkpoint.id.incarnation.number},
            {"manifest_copies", checkpoint.manifest_copies}};
  if (!checkpoint.manifest) return json;
  const checkpoint::Manifest& manifest = *checkpoint.manifest;
  json["parent"] = manifest.parent ? Json(set_name(*manifest.parent)) : Json();
  json["fingerprint"] = manifest.fingerprint;
  json["ranks"] = manifest.state().pieces.size();
  json["machines"] = manifest.machines;
  json["bytes"] = stored_bytes(manifest.state());
  json["bytes_raw"] = raw_bytes(manifest.state());
  json["energy"] = manifest.summary.energy;
  json["error_energy"] = manifest.summary.error_energy();
  json["items"] = json["kept"] = Json::array();
  for (std::size_t i = 0; i < manifest.state().items.size(); ++i) {
    json["items"].push_back({{"name", manifest.state().items[i].name},
                             {"max_error", manifest.summary.items[i].max_error}});
  }
  for (const auto& set : std::span(manifest.sets).subspan(1))
    json["kept"].push_back(set.items[0].name);
  return json;
}

}  // namespace sbx::cli
