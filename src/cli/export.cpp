#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <fstream>
#include <memory>

#include "base/npy_header.hpp"
#include "cli/checkpoint_report.hpp"
#include "cli/command.hpp"
#include "sbx/error.hpp"
#include "series/arrays.hpp"

namespace sbx::cli {
namespace {

using checkpoint::Catalog;
using checkpoint::Path;

struct Arguments : StoreArguments {
  Path out;
  std::string item;
  std::optional<std::int64_t> frame;
};

/// What to write: an array, and which of its frames.
struct Selection {
  StoredArray array;
  bool has_frame_axis = false;

  std::vector<std::int64_t> shape() const {
    std::vector<std::int64_t> sizes(array.grid.begin(), array.grid.end());
    if (has_frame_axis) sizes.insert(sizes.begin(), std::ssize(array.frames));
    return sizes;
  }
};

/// One piece at a time, so the array need not fit in memory.
template <class T>
void write_frame(std::ostream& file, std::int64_t offset, series::Arrays& arrays,
                 const StoredArray& array, std::int64_t frame) {
  for (const Box& box : arrays.boxes(array.name, frame)) {
    std::vector<T> values(volume(box.extent));
    arrays.read<T>(array.name, frame, box, values);
    const T* row = values.data();
    for (auto i = box.origin[0]; i < box.origin[0] + box.extent[0]; ++i) {
      for (auto j = box.origin[1]; j < box.origin[1] + box.extent[1]; ++j, row += box.extent[2]) {
        const auto node = (i * array.grid[1] + j) * array.grid[2] + box.origin[2];
        file.seekp(offset + node * static_cast<std::int64_t>(sizeof(T)));
        file.write(reinterpret_cast<const char*>(row), box.extent[2] * sizeof(T));
      }
    }
  }
}

/// False if a piece has no good copy.
bool write_array(series::Arrays& arrays, const Selection& selection, const Path& path) {
  const StoredArray& array = selection.array;
  const auto write = array.value_bytes == 4 ? write_frame<float> : write_frame<double>;
  const std::string header = base::npy_header(selection.array.value_bytes, selection.shape());
  std::ofstream file(path, std::ios::binary);
  file << header;
  std::int64_t offset = std::ssize(header);
  try {
    for (auto frame = array.frames.begin(); file && frame != array.frames.end(); ++frame) {
      write(file, offset, arrays, array, *frame);
      offset += volume(array.grid) * array.value_bytes;
    }
  } catch (const Error& error) {
    if (error.exit() != Exit::halted) throw;
    return false;
  }
  file.close();
  if (!file)
    throw Error(Exit::halted,
                fmt::format("cannot write in {}", absolute(path).parent_path().string()));
  resize_file(path, offset);
  return true;
}

/// A file that is not renamed is deleted, so no output is ever seen half written.
struct Draft {
  explicit Draft(const Path& out) : path(fmt::format("{}.{}.draft", out.string(), getpid())) {}
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() {
    std::error_code ignored;
    std::filesystem::remove(path, ignored);
  }
  Path path;
};

/// False if the checkpoint cannot be read.
bool export_from(const Catalog& catalog, const Catalog::Checkpoint& checkpoint,
                 const Arguments& arguments) {
  if (!catalog.is_usable(checkpoint, arguments.step.has_value())) return false;
  series::Arrays arrays(catalog, checkpoint.manifest.value());
  Selection selection{arrays.named(arguments.item)};
  selection.has_frame_axis = selection.array.kind != StoredArray::Kind::field && !arguments.frame;
  if (arguments.frame) selection.array.frames = {*arguments.frame};
  const Draft draft(arguments.out);
  if (!write_array(arrays, selection, draft.path)) return false;
  rename(draft.path, arguments.out);

  if (arguments.json) {
    Json json = describe(checkpoint);
    json.update({{"file", arguments.out},
                 {"item", selection.array.name},
                 {"shape", selection.shape()},
                 {"frames", selection.array.frames}});
    print_json(json);
  } else {
    fmt::print("wrote {} from the checkpoint of step {} to {}: [{}]\n", selection.array.name,
               checkpoint.id.step, arguments.out.string(), fmt::join(selection.shape(), ", "));
  }
  return true;
}

int export_newest(const Arguments& arguments) {
  const Catalog catalog(arguments.paths, arguments.folder);
  for (const auto* checkpoint : catalog.select(arguments.step)) {
    if (export_from(catalog, *checkpoint, arguments)) return 0;
    fmt::print(stderr, "sbx: PASSING OVER step {}, which cannot be read\n", checkpoint->id.step);
  }
  throw Error(Exit::bad_input, checkpoint::kNothingWhole);
}

Action define(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  arguments->add_to(app);
  app.add_option("-o,--out", arguments->out, "The .npy file to write")->required();
  app.add_option("--item", arguments->item,
                 "A protected or kept array, or a series; default: the first");
  app.add_option("--frame", arguments->frame, "Only the frame of this step of a series");
  return [arguments] { return export_newest(*arguments); };
}

const Command kExport("export", "Write an array of the newest readable checkpoint as .npy", define);

}  // namespace
}  // namespace sbx::cli
