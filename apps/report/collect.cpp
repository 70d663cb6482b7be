#include <algorithm>
#include <cmath>
#include <fstream>

#include "file.hpp"
#include "model/npy.hpp"
#include "problem.hpp"
#include "report/events.hpp"
#include "report/report.hpp"
#include "report/timing.hpp"
#include "store/store_finder.hpp"
#include "store/survey.hpp"

namespace report {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using sbx::checkpoint::kEventsName;
using sbx::checkpoint::Survey;
using wave::bad_input;

constexpr std::int64_t kMaxPoints = 1000;  // Along a chart's or a picture's long side.
constexpr std::int64_t kMaxColumns = 512;
constexpr std::size_t kSlowestRanks = 8;

std::int64_t stride_for(std::int64_t count, std::int64_t most) {
  return std::max<std::int64_t>((count + most - 1) / most, 1);
}

/// A C-order .npy file, read a row at a time. A row is its last axis.
class Rows {
 public:
  Rows(const fs::path& path, std::size_t axes)
      : file_(wave::File::open(path)),
        header_(wave::parse_npy_header(file_.head(wave::kMaxNpyHeaderBytes), path.string())) {
    double bytes = header_.type.bytes;
    for (const auto n : header_.shape) bytes *= n;
    if (header_.shape.size() != axes || header_.fortran_order ||
        header_.data_offset + bytes > file_.size()) {
      throw bad_input("{} is not as sbx-wave wrote it; give the run's command again",
                      path.string());
    }
  }

  [[nodiscard]] const std::vector<std::int64_t>& shape() const { return header_.shape; }

  std::vector<double> operator[](std::int64_t row) const {
    std::vector<double> values(shape().back());
    std::vector<std::byte> bytes(values.size() * header_.type.bytes);
    file_.read(header_.data_offset + row * std::ssize(bytes), bytes);
    wave::decode_samples(header_.type, bytes, values);
    return values;
  }

 private:
  wave::File file_;
  wave::ArrayHeader header_;
};

double peak_of(const std::vector<double>& values) {
  double peak = 0;
  for (const double value : values) peak = std::max(peak, std::abs(value));
  return peak;
}

/// In thousandths of the peak, which keeps the page small.
json scaled(const std::vector<double>& values) {
  const double peak = peak_of(values);
  auto levels = json::array();
  for (const double value : values)
    levels.push_back(peak > 0 ? std::lround(1000 * (value / peak)) : 0);
  return {{"peak", peak}, {"levels", levels}};
}

/// A thinned trace keeps the largest sample of each stretch, so that no arrival is lost.
json read_gather(const fs::path& path) {
  const Rows rows(path, 2);
  const auto steps = rows.shape()[0];
  const auto receivers = rows.shape()[1];
  if (steps == 0 || receivers == 0) return {};
  const auto step_stride = stride_for(steps, kMaxPoints);
  const auto receiver_stride = stride_for(receivers, kMaxColumns);
  std::vector traces((receivers - 1) / receiver_stride + 1,
                     std::vector<double>((steps - 1) / step_stride + 1));
  for (std::int64_t step = 0; step < steps; ++step) {
    const auto row = rows[step];
    for (std::size_t i = 0; i < traces.size(); ++i) {
      auto& kept = traces[i][step / step_stride];
      if (std::abs(row[i * receiver_stride]) > std::abs(kept)) kept = row[i * receiver_stride];
    }
  }
  json gather{{"step_stride", step_stride}, {"receiver_stride", receiver_stride}};
  for (const auto& trace : traces) gather["traces"].push_back(scaled(trace));
  return gather;
}

json read_slice(const fs::path& path) {
  const Rows rows(path, 3);
  const auto nx = rows.shape()[1];
  const auto plane = [&](int index) {
    std::vector<double> values;
    for (std::int64_t i = 0; i < nx && rows.shape()[2] > 0; ++i) {
      std::ranges::copy(rows[index * nx + i], std::back_inserter(values));
    }
    return scaled(values);
  };
  return {{"nx", nx}, {"nz", rows.shape()[2]}, {"field", plane(0)}, {"speed", plane(1)}};
}

/// Every so many items, and the last.
json thinned(const json& list) {
  const auto stride = stride_for(std::ssize(list), kMaxPoints);
  auto kept = json::array();
  for (std::size_t i = 0; i < list.size(); ++i) {
    if ((i + 1) % stride == 0 || i + 1 == list.size()) kept.push_back(list[i]);
  }
  return kept;
}

json read_energy(const fs::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  auto rows = json::array();
  while (std::getline(file, line)) rows.push_back(json::parse("[" + line + "]"));
  return thinned(rows);
}

/// [last step, median, longest] for each stretch of steps.
json step_times(std::vector<double> step_s) {
  const auto stride = stride_for(std::ssize(step_s), kMaxPoints / 5);
  auto stretches = json::array();
  for (std::int64_t first = 0; first < std::ssize(step_s); first += stride) {
    const auto part =
        std::span(step_s).subspan(first, std::min(stride, std::ssize(step_s) - first));
    std::ranges::sort(part);
    stretches.push_back({first + part.size(), part[(part.size() - 1) / 2], part.back()});
  }
  return stretches;
}

json slowest_ranks(std::vector<json> ranks) {
  for (std::size_t rank = 0; rank < ranks.size(); ++rank) ranks[rank]["rank"] = rank;
  std::ranges::sort(ranks, std::greater{},
                    [](const json& rank) { return rank.at("compute_s").get<double>(); });
  ranks.resize(std::min(ranks.size(), kSlowestRanks));
  return ranks;
}

json read_results(const fs::path& out) {
  auto summary = json::parse(std::ifstream(out / "summary.json"));
  json data{{"series", thinned(summary.at("series"))},
            {"step_times", step_times(summary.at("step_s"))},
            {"slowest_ranks", slowest_ranks(summary.at("by_rank"))}};
  for (const auto* key : {"series", "step_s", "by_rank"}) summary.erase(key);
  summary["receivers_m"] = thinned(summary.at("receivers_m"));
  data["summary"] = summary;
  if (fs::exists(out / "energy.csv")) data["energy"] = read_energy(out / "energy.csv");
  if (fs::exists(out / "traces.npy")) data["gather"] = read_gather(out / "traces.npy");
  if (fs::exists(out / "slice.npy")) data["slice"] = read_slice(out / "slice.npy");
  return data;
}

/// A client of the library may have a summary.json of its own.
bool has_results_of_sbx_wave(const fs::path& out) {
  if (!fs::exists(out / "summary.json")) return false;
  return json::parse(std::ifstream(out / "summary.json")).contains("by_rank");
}

bool is_output(const fs::path& folder) {
  std::error_code ignored;
  return fs::exists(folder / sbx::checkpoint::kOutStoreName, ignored) ||
         fs::exists(folder / "summary.json", ignored);
}

struct Run {
  std::set<fs::path> stores;
  fs::path out;
  /// A folder that only the stores name may since have been given to another run.
  bool was_given = true;
};

Survey stores_of(const Source& source) {
  auto paths = source.stores;
  paths.push_back(source.out);
  for (const auto& path : paths) {
    if (!fs::is_directory(path)) throw bad_input("{} is not a folder", path.string());
  }
  return Survey(paths, kEventsName);
}

bool holds_stores(const fs::path& folder) { return !Survey({folder}, kEventsName).runs().empty(); }

Run find_run(const Source& source, const Survey& stores) {
  if (stores.runs().empty() && source.folder.empty()) return {{}, source.out};
  if (source.folder.empty() && (is_output(source.out) || !holds_stores(source.out)))
    return {stores.only(fs::absolute(source.out)).stores, source.out};
  const auto run = stores.only(source.folder);
  return {run.stores, run.name(), run.name() == source.out};
}

/// The shots of a folder of output folders, or of stores. None if `source` means one run.
std::vector<Run> find_shots(const Source& source, const Survey& stores) {
  if (!source.folder.empty() || fs::exists(source.out / "summary.json")) return {};
  const auto is_own = [&](const auto& run) {
    return run.folders.contains(fs::canonical(source.out));
  };
  if (std::ranges::any_of(stores.runs(), is_own) ||
      (is_output(source.out) && !stores.of_folder(fs::absolute(source.out)).empty()))
    return {};
  std::vector<Run> shots;
  for (const fs::path& folder : fs::directory_iterator(source.out)) {
    if (!is_output(folder)) continue;
    const auto runs = stores.of_folder(fs::absolute(folder));
    shots.push_back({runs.size() == 1 ? runs[0].stores : std::set<fs::path>(), folder});
  }
  const bool is_survey = shots.size() > 1 || fs::exists(source.out / "survey.json") ||
                         is_output(source.out) || !holds_stores(source.out);
  if (!is_survey) {
    shots.clear();
    for (const auto& run : stores.runs()) {
      if (!run.folders.empty()) shots.push_back({run.stores, run.name(), false});
    }
    if (shots.size() < 2) return {};
  }
  // This puts shot2 before shot10.
  std::ranges::sort(shots, {},
                    [](const Run& run) { return std::pair(run.out.native().size(), run.out); });
  return shots;
}

json data_of(const Run& run, json (*read_folder)(const fs::path&)) {
  const auto events = read_events(run.stores);
  json data{{"name", run.out.string()}, {"events", milestones(events)}};
  try {
    data.update(run.was_given && has_results_of_sbx_wave(run.out) ? read_folder(run.out)
                                                                  : results_in(events));
    data["timing"] = timing_in(events, data.value("summary", json::object()));
    data["machines"] = slowest_machines(events);
  } catch (const json::exception& error) {
    throw bad_input("summary.json, energy.csv or an event of {} is not as it was written ({})",
                    run.out.string(), error.what());
  }
  return data;
}

/// A survey's page has no curves or pictures, so it stays small for thousands of shots.
json row_of(const Run& shot) {
  json data = data_of(shot, [](const fs::path& out) {
    return json{{"summary", json::parse(std::ifstream(out / "summary.json"))}};
  });
  json row{{"name", (shot.was_given ? shot.out.filename() : shot.out).string()},
           {"timing", data["timing"]},
           {"machines", data["machines"]}};
  for (const auto& [key, value] : data["summary"].items()) {
    if (value.is_primitive()) row["summary"][key] = value;
  }
  if (!data["events"].empty()) row["last_event"] = data["events"].back();
  return row;
}

}  // namespace

std::set<fs::path> stores_of_run(const Source& source) {
  return find_run(source, stores_of(source)).stores;
}

json collect(const Source& source) {
  const Survey stores = stores_of(source);
  if (const auto shots = find_shots(source, stores); !shots.empty()) {
    json survey{{"name", source.out.string()}};
    for (const Run& shot : shots) survey["runs"].push_back(row_of(shot));
    return survey;
  }
  const Run run = find_run(source, stores);
  json data = data_of(run, read_results);
  if (!data.contains("summary") && data["events"].empty()) {
    throw bad_input(
        "{} has no summary.json and no events; name a run's --out folder, and its stores with "
        "--store",
        run.out.string());
  }
  return data;
}

}  // namespace report
