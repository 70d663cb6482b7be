#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <memory>

#include "cli/checkpoint_report.hpp"
#include "cli/command.hpp"
#include "series/steps.hpp"

namespace sbx::cli {
namespace {

using checkpoint::Catalog;

Json list_one(const Catalog& catalog, const Catalog::Checkpoint& checkpoint) {
  Json json = describe(catalog, checkpoint);
  json["complete"] = catalog.is_complete(checkpoint);
  if (!checkpoint.manifest) return json;
  std::vector<int> copies;
  int found = 0;
  for (const auto& set : checkpoint.manifest->sets) {
    for (int p = 0; p < std::ssize(set.pieces) && !set.is_of_series(); ++p) {
      const Catalog::Count count = catalog.count_copies({set.id, p});
      copies.push_back(shown(catalog, count));
      found += count.total() > 0 ? 1 : 0;
    }
  }
  json["pieces"] = copies.size();
  json["pieces_found"] = found;
  json["copies"] = std::ranges::min(copies);
  return json;
}

void print_table(const Json& checkpoints) {
  constexpr auto kRow = "{:>10} {:>11} {:>6} {:>10} {:>6} {:>8} {:>11} {:>6} {:>5}\n";
  fmt::print(kRow, "step", "incarnation", "ranks", "MB", "ratio", "error", "pieces", "copies",
             "kept");
  for (const Json& row : checkpoints) {
    const auto whole = [&](const char* key) { return row[key].get<std::int64_t>(); };
    const auto real = [&](const char* key) { return row[key].get<double>(); };
    if (!row.contains("ranks")) {
      fmt::print("{:>10} {:>11}  no readable manifest\n", whole("step"), whole("incarnation"));
      continue;
    }
    const double error = real("energy") > 0 ? std::sqrt(real("error_energy") / real("energy")) : 0;
    fmt::print(kRow, whole("step"), whole("incarnation"), whole("ranks"),
               fmt::format("{:.2f}", real("bytes") / 1e6),
               fmt::format("{:.2f}", real("bytes_raw") / real("bytes")),
               fmt::format("{:.2g}", error),
               fmt::format("{}/{}", whole("pieces_found"), whole("pieces")), whole("copies"),
               row["kept"].size());
  }
  for (const Json& series : checkpoints.front().value("series", Json::array())) {
    fmt::print("series {}: {} frames\n", series["name"].get<std::string>(),
               series["frames"].dump());
  }
  for (const Json& stream : checkpoints.front().value("streams", Json::array()))
    fmt::print("stream {}\n", stream["name"].get<std::string>());
  if (checkpoints.front().value("has_traces", false)) fmt::print("it has traces\n");
}

int list(const StoreArguments& arguments) {
  const auto found = checkpoint::Survey(arguments.paths).select(arguments.folder);
  const Json runs = arguments.examine_runs(found, [&](const auto&, const Catalog& catalog) {
    Json checkpoints = Json::array();
    for (const auto* checkpoint : series::select(catalog, arguments.step)) {
      checkpoints.push_back(list_one(catalog, *checkpoint));
    }
    return Json{{"checkpoints", checkpoints}};
  });
  if (arguments.json) {
    print_json(as_document(runs));
    return 0;
  }
  for (const Json& run : runs) {
    fmt::print("run {}\n", run["folder"].get<std::string>());
    if (run["checkpoints"].empty()) {
      fmt::print("no checkpoint has been saved\n");
    } else {
      print_table(run["checkpoints"]);
    }
  }
  return 0;
}

Action define(CLI::App& app) {
  auto arguments = std::make_shared<StoreArguments>();
  arguments->add_to(app);
  return [arguments] { return list(*arguments); };
}

const Command kLs("ls", "List the checkpoints in stores, as a restart would try them", define);

}  // namespace
}  // namespace sbx::cli
