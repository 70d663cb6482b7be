#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <fstream>
#include <locale>
#include <map>
#include <memory>
#include <utility>

#include "base/npy_header.hpp"
#include "cannot_write.hpp"
#include "cli/checkpoint_report.hpp"
#include "cli/command.hpp"
#include "file.hpp"
#include "hdf5_layout.hpp"
#include "labels.hpp"
#include "output/segy_traces.hpp"
#include "sbx/error.hpp"
#include "series/arrays.hpp"
#include "series/steps.hpp"
#include "series/stored_traces.hpp"
#include "sorted_traces.hpp"
#include "xdmf.hpp"

namespace sbx::cli {
namespace {

using checkpoint::Catalog;
using checkpoint::Path;

constexpr const char* kEndings = ".npy, .h5, .nc, .xdmf or .sgy";

/// An export holds about so many of the traces' samples at a time.
constexpr std::int64_t kTileSide = 1 << 10;
constexpr std::int64_t kTileSamples = kTileSide * kTileSide;

enum class Format : std::uint8_t { npy, hdf5, xdmf, segy };

struct Arguments : StoreArguments {
  Path out;
  std::string item;
  std::string format_name;
  Format format = Format::npy;
  std::optional<std::int64_t> frame;
  std::optional<double> dt_s;
  std::vector<double> spacing_m;
  std::string axes;
};

/// A name's ending is never belied. One with no ending, such as a pipe's, takes any format that
/// is one file.
Format format_of(const Arguments& arguments) {
  using enum Format;
  static const std::map<std::string, Format> kFormats{
      {".npy", npy},   {".h5", hdf5},  {".hdf5", hdf5}, {".nc", hdf5},
      {".xdmf", xdmf}, {".xmf", xdmf}, {".sgy", segy},  {".segy", segy}};
  const std::string& wanted = arguments.format_name;
  std::string ending = arguments.out.extension();
  if (ending.empty()) return wanted.empty() ? npy : kFormats.at("." + wanted);
  for (char& each : ending) each = std::tolower(each, std::locale::classic());
  const auto named = kFormats.find(ending);
  if (named == kFormats.end()) {
    throw Error(Exit::bad_input,
                fmt::format("sbx cannot write a {} file. End the name in {}", ending, kEndings));
  }
  if (!wanted.empty() && kFormats.at("." + wanted) != named->second) {
    throw Error(Exit::bad_input, fmt::format("a {} file cannot hold {}. Change the name, or leave "
                                             "out --format",
                                             ending, wanted));
  }
  return named->second;
}

/// Every format but SEG-Y has the values in one stretch, after its header.
class Output {
 public:
  Output(Path path, Format format, const Labels& labels) : path_(std::move(path)) {
    const StoredArray& array = labels.array;
    if (format == Format::npy) {
      file_.open(path_, std::ios::binary);
      file_ << base::npy_header(array.value_bytes, labels.shape(), array.is_complex);
    } else if (const auto offset =
                   lay_out_hdf5(path_, format == Format::xdmf ? kXdmfDataset : array.name, labels,
                                format == Format::xdmf)) {
      file_.open(path_, std::ios::binary | std::ios::in);
      file_.seekp(*offset);
    }
    require_written(file_.is_open());
    first_ = end_ = file_.tellp();
    std::int64_t bytes = array.value_bytes;
    for (const auto size : labels.shape()) bytes *= size;
    end_ += bytes;
  }

  template <class T>
  void write(std::int64_t place, std::span<const T> values) {
    file_.seekp(first_ + place * static_cast<std::int64_t>(sizeof(T)));
    file_.write(reinterpret_cast<const char*>(values.data()), values.size_bytes());
    require_written(true);
  }

  /// The file is longer than was written if no rank had the last values.
  void close() {
    file_.close();
    require_written(true);
    if (std::cmp_greater(end_, file_size(path_))) resize_file(path_, end_);
  }

 private:
  void require_written(bool is_so) const {
    if (!is_so || !file_) throw CannotWrite(path_);
  }

  Path path_;
  std::ofstream file_;
  std::int64_t first_ = 0;
  std::int64_t end_ = 0;
};

/// `first` is the place of the frame's first value.
template <class T>
void write_box(Output& output, const Labels& labels, std::int64_t first, const Box& box,
               std::span<const T> values) {
  const auto ordered = [&](const Index3& along) {
    return Index3{along[labels.order[0]], along[labels.order[1]], along[labels.order[2]]};
  };
  const Index3 grid = ordered(labels.array.grid);
  const auto [origin, extent] = Box{ordered(box.origin), ordered(box.extent)};
  const Index3 stride = ordered({box.extent[1] * box.extent[2], box.extent[2], 1});
  std::vector<T> rows;  // They are neighbours in the file, from `place` on.
  std::int64_t place = 0;
  for (std::int64_t i = 0; i < extent[0]; ++i) {
    for (std::int64_t j = 0; j < extent[1]; ++j) {
      const auto node = first + ((origin[0] + i) * grid[1] + origin[1] + j) * grid[2] + origin[2];
      if (node != place + std::ssize(rows)) {
        output.write<T>(std::exchange(place, node), rows);
        rows.clear();
      }
      for (std::int64_t k = 0; k < extent[2]; ++k)
        rows.push_back(values[i * stride[0] + j * stride[1] + k * stride[2]]);
    }
  }
  output.write<T>(place, rows);
}

/// One piece at a time, so the array need not fit in memory. A piece holds many frames, and is
/// read once for all of them.
template <class T>
void write_frames(Output& output, series::Arrays& arrays, const Labels& labels) {
  const StoredArray& array = labels.array;
  for (auto first = array.frames.begin(); first != array.frames.end();) {
    const std::vector<Box> boxes = arrays.boxes(array.name, *first);
    const auto end = std::find_if(first, array.frames.end(), [&](std::int64_t frame) {
      return arrays.boxes(array.name, frame) != boxes;
    });
    for (const Box& box : boxes) {
      std::vector<T> values(volume(box.extent));
      for (auto frame = first; frame != end; ++frame) {
        arrays.read<T>(array.name, *frame, box, values);
        write_box<T>(output, labels, (frame - array.frames.begin()) * volume(array.grid), box,
                     values);
      }
    }
    first = end;
  }
}

/// What the program has described, with the command's corrections.
Geometry geometry_of(const Catalog& catalog, const checkpoint::Manifest& manifest,
                     const Arguments& arguments) {
  Geometry geometry;
  if (arguments.format != Format::npy) geometry = series::read_geometry(catalog, manifest);
  geometry.dt_s = arguments.dt_s.value_or(geometry.dt_s);
  if (!arguments.axes.empty()) geometry.axes = arguments.axes;
  return geometry;
}

Labels labels_of_array(const series::Arrays& arrays, Geometry& geometry,
                       const checkpoint::Manifest& manifest, const Arguments& arguments) {
  StoredArray array = arrays.named(arguments.item);
  if (arguments.frame && array.kind != StoredArray::Kind::series) {
    throw Error(Exit::bad_input, fmt::format("{} is no series, so it has no frames; name one with "
                                             "--item, or choose a checkpoint with --step",
                                             array.name));
  }
  if (arguments.frame) array.frames = {*arguments.frame};
  std::array order{0, 1, 2};
  const auto axis_named = [&](char name) { return static_cast<int>(geometry.axes.find(name)); };
  if (arguments.format == Format::xdmf) {
    if (array.is_complex)
      throw Error(Exit::bad_input, "XDMF has no complex values. End the name in .h5 or .npy");
    order = {axis_named('z'), axis_named('y'), axis_named('x')};
  }
  if (!arguments.spacing_m.empty()) {
    if (array.grid != geometry.grid) geometry.origin_m = {};
    geometry.grid = array.grid;
    for (int i = 0; i < 3; ++i) geometry.spacing_m[axis_named("xyz"[i])] = arguments.spacing_m[i];
  }
  return labels_of(arrays, array, array.kind != StoredArray::Kind::field && !arguments.frame, order,
                   geometry, manifest);
}

void write_array(const Path& path, Format format, series::Arrays& arrays, const Labels& labels) {
  const StoredArray& array = labels.array;
  const auto reals = array.value_bytes == 4 ? write_frames<float> : write_frames<double>;
  const auto pairs = array.value_bytes == 8 ? write_frames<std::complex<float>>
                                            : write_frames<std::complex<double>>;
  Output output(path, format, labels);
  (array.is_complex ? pairs : reals)(output, arrays, labels);
  output.close();
}

/// `table` has only the sizes of the `traces`.
void write_segy(const Path& path, const SortedTraces& traces, const TraceTable& table,
                Geometry geometry, const checkpoint::Manifest& manifest) {
  if (geometry.dt_s == 0) {
    throw Error(
        Exit::bad_input,
        "SEG-Y needs the time step, which the program has not described. Give --dt SECONDS");
  }
  const bool has_positions = !geometry.receivers_m.empty();
  const bool has_zero = wave::SegySampling(geometry.dt_s, table.steps).starts_at_rest;
  std::vector<std::string> lines{
      "Traces from sbx export, one for each receiver, in the order of their numbers",
      fmt::format("Time step {} s", geometry.dt_s),
      has_zero ? "The sample at time 0 was not recorded. It is 0, as in a run from rest"
               : "The first sample was read after the first step",
      has_positions ? "Coordinates in metres. Elevation is -z" : "The positions are unknown"};
  constexpr std::size_t kLine = 76;
  const std::string bound = words_of_bound(manifest, true);
  for (std::size_t at = 0; at < bound.size(); at += kLine) lines.push_back(bound.substr(at, kLine));
  geometry.receivers_m.resize(table.receivers);
  const bool is_shot = has_positions && geometry.source_m;
  writing(path, [&] {
    wave::SegyTraces file(path, {std::move(geometry), lines, 1, is_shot}, table.steps);
    const auto most = std::max<std::int64_t>(kTileSamples / 2 / table.steps, 1);
    for (std::int64_t first = 0; first < table.receivers; first += most)
      file.append(traces.table(first, std::min(most, table.receivers - first), 0, table.steps));
    file.write_file_headers();
    for (const auto& remark : file.remarks())
      fmt::print(stderr, "sbx: the traces were {}. An .h5 or .npy file has them whole\n", remark);
  });
}

/// In tiles, so that neither file is passed in short stretches.
void write_rows(Output& output, const SortedTraces& traces, const TraceTable& table) {
  const auto width = std::min(kTileSide, table.receivers);
  const auto height = kTileSamples / width;
  for (std::int64_t row = 0; row < table.steps; row += height) {
    for (std::int64_t first = 0; first < table.receivers; first += width) {
      const TraceTable tile = traces.table(first, std::min(width, table.receivers - first), row,
                                           std::min(height, table.steps - row));
      const auto stretch = std::ssize(tile.samples) / (width == table.receivers ? 1 : tile.steps);
      for (std::int64_t n = 0; n * stretch < std::ssize(tile.samples); ++n) {
        output.write((row + n) * table.receivers + first,
                     std::span(tile.samples).subspan(n * stretch, stretch));
      }
    }
  }
}

Labels write_traces(const Path& path, Format format, const Catalog& catalog, Geometry geometry,
                    const checkpoint::Manifest& manifest) {
  SortedTraces traces(path.string() + ".sorted", manifest.id().step);
  const TraceTable table = series::load_traces(catalog, manifest, traces);
  if (const auto given = std::ssize(geometry.receivers_m); given > 0 && given != table.receivers) {
    fmt::print(stderr,
               "sbx: the positions are left out, since the program has described {} receivers and "
               "recorded {}. Give one position for each trace\n",
               given, table.receivers);
    geometry.receivers_m.clear();
  }
  Labels labels = labels_of(table, geometry, manifest);
  if (format == Format::segy) {
    write_segy(path, traces, table, std::move(geometry), manifest);
  } else {
    Output output(path, format, labels);
    write_rows(output, traces, table);
    output.close();
  }
  return labels;
}

bool wants_traces(const series::Arrays& arrays, const Arguments& arguments) {
  const std::string& item = arguments.item;
  const bool is_segy = arguments.format == Format::segy;
  const bool are_named =
      (item == series::kTracesName || item == fmt::format("sbx.{}", series::kTracesName)) &&
      (is_segy || std::ranges::count(arrays.all(), item, &StoredArray::name) == 0);
  if (is_segy && !are_named && !item.empty())
    throw Error(Exit::bad_input, "SEG-Y holds only traces. For an array, end the name in .h5");
  if (!are_named && !is_segy) return false;
  if (arguments.frame) throw Error(Exit::bad_input, "traces have no frames; leave out --frame");
  if (arguments.format == Format::xdmf)
    throw Error(Exit::bad_input, "XDMF holds only arrays. For traces, end the name in .h5 or .sgy");
  return true;
}

/// The file that `path` stands for, which need not exist yet.
Path behind_links(Path path) {
  while (is_symlink(path)) path = path.parent_path() / read_symlink(path);
  return path;
}

bool is_standard_output(const Path& path) {
  struct stat named {};
  struct stat own {};
  return stat(path.c_str(), &named) == 0 && fstat(STDOUT_FILENO, &own) == 0 &&
         named.st_dev == own.st_dev && named.st_ino == own.st_ino;
}

/// A file that is not delivered is deleted, so no output is ever seen half written.
struct Draft {
  /// `is_other` throws for a loop of links.
  explicit Draft(const Path& named)
      : is_stream(is_other(named)),
        out(is_stream ? named : behind_links(named)),
        path(is_stream ? temporary_file()
                       : Path(fmt::format("{}.{}.draft", out.string(), getpid()))) {}
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() {
    std::error_code ignored;
    std::filesystem::remove(path, ignored);
  }

  static Path temporary_file() {
    std::string name = std::filesystem::temp_directory_path() / "sbx-export-XXXXXX";
    const int file = mkstemp(name.data());
    if (file < 0) throw Error(Exit::halted, "cannot make " + name);
    close(file);
    return name;
  }

  /// A disk may refuse the bytes only as they leave memory.
  void sync() const {
    if (!is_stream) wave::File::reopen(path).sync();
  }

  void deliver() const {
    if (!is_stream) return rename(path, out);
    std::ifstream from(path, std::ios::binary);
    remove(path);  // A reader that goes away kills this process.
    std::ofstream to(out, std::ios::binary);
    to << from.rdbuf() << std::flush;
    if (!to || from.peek() != EOF) throw Error(Exit::halted, "cannot write to " + out.string());
  }

  bool is_stream;  ///< A pipe or a device, which takes the bytes in order and must stay.
  Path out;
  Path path;
};

/// False if the checkpoint cannot be read.
bool export_from(const Catalog& catalog, const Catalog::Checkpoint& checkpoint,
                 const Arguments& arguments) {
  if (!catalog.is_usable(checkpoint, arguments.step.has_value())) return false;
  const checkpoint::Manifest& manifest = checkpoint.manifest.value();
  series::Arrays arrays(catalog, manifest);
  const Draft draft(arguments.out);
  // The ending stays, so that no export to NAME.h5 replaces what an XDMF file describes.
  std::optional<Draft> beside;
  if (arguments.format == Format::xdmf) beside.emplace(arguments.out.string() + ".h5");
  Geometry geometry;
  Labels labels;
  try {
    const bool is_of_traces = wants_traces(arrays, arguments);
    geometry = geometry_of(catalog, manifest, arguments);
    if (is_of_traces) {
      labels = write_traces(draft.path, arguments.format, catalog, geometry, manifest);
    } else {
      labels = labels_of_array(arrays, geometry, manifest, arguments);
      write_array(beside ? beside->path : draft.path, arguments.format, arrays, labels);
    }
  } catch (const CannotWrite&) {
    throw;
  } catch (const Error& error) {
    if (error.exit() != Exit::halted) throw;
    return false;
  }
  if (beside) {
    std::ofstream text(draft.path);
    text << xdmf_of(labels, geometry, arguments.out.filename().string() + ".h5") << std::flush;
    if (!text) throw CannotWrite(draft.path);
    beside->sync();
  }
  draft.sync();
  if (beside) beside->deliver();
  draft.deliver();
  series::say_if_unbounded(manifest);

  if (is_standard_output(draft.out)) return true;
  if (arguments.json) {
    Json json = describe(catalog, checkpoint);
    json.update({{"folder", catalog.name()}, {"file", arguments.out}});
    json.update({{"item", labels.array.name}, {"shape", labels.shape()}});
    if (labels.array.grid != Index3{}) json["frames"] = labels.array.frames;
    print_json(json);
  } else {
    fmt::print("wrote {} from the checkpoint of step {} to {}: [{}]\n", labels.array.name,
               series::step_of(checkpoint), arguments.out.string(),
               fmt::join(labels.shape(), ", "));
  }
  return true;
}

int export_newest(const Arguments& arguments) {
  const Catalog catalog(arguments.paths, arguments.folder);
  for (const auto* checkpoint : series::select_results(catalog, arguments.step)) {
    if (export_from(catalog, *checkpoint, arguments)) return 0;
    series::say_passed_over(*checkpoint);
  }
  throw Error(Exit::bad_input, checkpoint::kNothingWhole);
}

void check_options(const Arguments& arguments) {
  const auto is_size = [](double size) { return size > 0 && std::isfinite(size); };
  const auto& spacing = arguments.spacing_m;
  if (!is_size(arguments.dt_s.value_or(1)))
    throw Error(Exit::bad_input, "--dt takes a number of seconds over 0");
  if (!spacing.empty() && (spacing.size() != 3 || !std::ranges::all_of(spacing, is_size)))
    throw Error(Exit::bad_input, "--spacing takes three lengths over 0, such as 40,40,12.5");
  if (std::error_code ignored; is_directory(arguments.out, ignored))
    throw Error(Exit::bad_input, arguments.out.string() + " is a folder; name a file in it");
  const std::string name = arguments.out.filename();
  const auto is_odd = [](unsigned char each) { return each < ' ' || each == ':' || each == '|'; };
  if (arguments.format == Format::xdmf && (std::ranges::any_of(name, is_odd) || name[0] == ' ')) {
    throw Error(
        Exit::bad_input,
        "XDMF cannot refer to a file whose name has a colon, a bar or a control character, or "
        "begins with a blank. Choose another name");
  }
}

Action define(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  arguments->add_to(app);
  app.add_option("-o,--out", arguments->out, fmt::format("The file to write: {}", kEndings))
      ->required();
  app.add_option("--format", arguments->format_name, "For a name with no ending; default: npy")
      ->check(CLI::IsMember({"npy", "hdf5", "segy"}));
  app.add_option("--item", arguments->item,
                 "A protected or kept array, a series, or traces; default: the first");
  app.add_option("--frame", arguments->frame, "Only the frame of this step of a series");
  app.add_option("--dt", arguments->dt_s, "The time step, in place of what the program described")
      ->type_name("SECONDS");
  app.add_option("--spacing", arguments->spacing_m, "Likewise the array's spacing, in metres")
      ->type_name("X,Y,Z")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--axes", arguments->axes,
                 "Likewise its axes' names, slowest first: zyx for a Fortran run of 0.7 or before")
      ->check(CLI::IsMember({"xyz", "xzy", "yxz", "yzx", "zxy", "zyx"}));
  return [arguments] {
    arguments->format = format_of(*arguments);
    check_options(*arguments);
    return export_newest(*arguments);
  };
}

const Command kExport("export", "Write an array or the traces as NumPy, HDF5, XDMF or SEG-Y",
                      define);

}  // namespace
}  // namespace sbx::cli
