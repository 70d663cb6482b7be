#include "cli/checkpoint_report.hpp"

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
  json["items"] = json["kept"] = json["series"] = Json::array();
  for (std::size_t i = 0; i < manifest.state().items.size(); ++i) {
    json["items"].push_back({{"name", manifest.state().items[i].name},
                             {"max_error", manifest.summary.items[i].max_error}});
  }
  for (const auto& set : std::span(manifest.sets).subspan(1)) {
    if (set.items[0].kind == checkpoint::ItemKind::field) json["kept"].push_back(set.items[0].name);
  }
  for (const auto& index : manifest.series) {
    json["series"].push_back(
        {{"name", index.item.name}, {"frames", index.frames().size()}, {"copies", index.copies}});
  }
  return json;
}

}  // namespace sbx::cli
