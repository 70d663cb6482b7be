#include "cli/checkpoint_report.hpp"

#include "series/arrays.hpp"
#include "series/steps.hpp"
#include "series/stored_traces.hpp"

namespace sbx::cli {

using checkpoint::Catalog;

constexpr int kMostTries = 5;

void StoreArguments::add_to(CLI::App& app) {
  app.add_option("stores,--store", paths, "Stores, an archive, or a folder with stores inside it")
      ->required();
  app.add_option("--step", step, "Only the checkpoint of this step");
  app.add_option("--folder", folder,
                 "Only the run with this output folder, or with one that ends so");
  app.add_flag("--json", json, "Print JSON");
}

Json StoreArguments::examine_runs(const std::vector<checkpoint::StoredRun>& runs,
                                  const Examine& examine) const {
  const auto has_step = [&](const auto& checkpoint) { return series::step_of(checkpoint) == step; };
  Json results = Json::array();
  for (const auto& run : runs) {
    const Catalog catalog(run);
    // `examine` refuses a step that the run lacks, which is right once every other has lacked it.
    const bool is_last_hope = results.empty() && &run == &runs.back();
    if (step && !is_last_hope && std::ranges::none_of(catalog.checkpoints(), has_step)) continue;
    results.push_back({{"folder", catalog.name()}, {"stores", catalog.stores()}});
    results.back().update(examine(run, catalog));
    // A running job may have been in the middle of a save.
    bool is_outdated = !results.back().value("ok", true) && catalog.is_outdated();
    for (int tries = 0; is_outdated && tries < kMostTries; ++tries) {
      const Catalog again(run);
      results.back().update(examine(run, again));
      is_outdated = !results.back()["ok"] && again.is_outdated();
    }
  }
  return results;
}

Json as_document(const Json& runs) { return runs.size() == 1 ? runs[0] : Json{{"runs", runs}}; }

int shown(const Catalog& catalog, const Catalog::Count& copies) {
  return catalog.machines().empty() ? copies.archived : copies.on_machines;
}

Json describe(const Catalog& catalog, const Catalog::Checkpoint& checkpoint) {
  Json json{{"name", set_name(checkpoint.id)},
            {"step", series::step_of(checkpoint)},
            {"incarnation", checkpoint.id.incarnation.number},
            {"manifest_copies", shown(catalog, checkpoint.manifest_copies)}};
  if (!checkpoint.manifest) return json;
  const checkpoint::Manifest& manifest = *checkpoint.manifest;
  json["parent"] = manifest.parent ? Json(set_name(*manifest.parent)) : Json();
  json["steps_given_up"] = series::steps_given_up(manifest);
  json["fingerprint"] = manifest.fingerprint;
  json["ranks"] = manifest.state().pieces.size();
  json["machines"] = manifest.machines;
  json["bytes"] = stored_bytes(manifest.state());
  json["bytes_raw"] = raw_bytes(manifest.state());
  json["energy"] = manifest.summary.energy;
  json["error_energy"] = manifest.summary.error_energy();
  json["has_traces"] = series::has_traces(manifest);
  json["items"] = json["kept"] = json["series"] = Json::array();
  for (std::size_t i = 0; i < manifest.state().items.size(); ++i) {
    json["items"].push_back({{"name", manifest.state().items[i].name},
                             {"max_error", manifest.summary.items[i].max_error}});
  }
  for (const auto& set : std::span(manifest.sets).subspan(1)) {
    const checkpoint::Item& item = set.items[0];
    if (item.kind != checkpoint::ItemKind::field || !series::is_the_clients(item)) continue;
    json["kept"].push_back(item.name);
  }
  for (const auto& index : manifest.series) {
    if (index.is_stream()) {
      json["streams"].push_back({{"name", index.item.name}, {"copies", index.copies}});
      continue;
    }
    json["series"].push_back(
        {{"name", index.item.name}, {"frames", index.frames().size()}, {"copies", index.copies}});
  }
  return json;
}

}  // namespace sbx::cli
