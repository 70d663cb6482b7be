#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <fstream>
#include <memory>

#include "checkpoint/format/piece.hpp"
#include "cli/checkpoint_report.hpp"
#include "cli/command.hpp"
#include "codec/field/field_codec.hpp"
#include "sbx/error.hpp"

namespace sbx::cli {
namespace {

using checkpoint::Catalog;
using checkpoint::Item;
using checkpoint::ItemKind;
using checkpoint::Path;

struct Arguments : StoreArguments {
  Path out;
  std::string item;
};

/// An array of a checkpoint.
struct Array {
  const checkpoint::PieceSet* set;
  std::size_t index;

  const Item& item() const { return set->items[index]; }
  std::int64_t levels() const { return item().kind == ItemKind::wave_pair ? 2 : 1; }
  std::vector<std::int64_t> shape() const {
    std::vector<std::int64_t> sizes(item().grid.begin(), item().grid.end());
    if (levels() > 1) sizes.insert(sizes.begin(), levels());
    return sizes;
  }
};

Array find_array(const checkpoint::Manifest& manifest, const std::string& name) {
  std::vector<std::string> names;
  for (const auto& set : manifest.sets) {
    for (std::size_t i = 0; i < set.items.size(); ++i) {
      if (set.items[i].kind == ItemKind::bytes) continue;
      if (name.empty() || set.items[i].name == name) return {&set, i};
      names.push_back(set.items[i].name);
    }
  }
  throw Error(Exit::bad_input, fmt::format("step {} has no such array; it has: {}",
                                           manifest.id().step, fmt::join(names, ", ")));
}

/// Version 1.0, padded to a fixed size that fits any shape.
std::string npy_header(const Array& array) {
  constexpr int kTextBytes = 182;
  const auto text = fmt::format("{{'descr': '<f{}', 'fortran_order': False, 'shape': ({})}}",
                                array.item().value_bytes, fmt::join(array.shape(), ", "));
  return fmt::format("\x93NUMPY\1{0}{1}{0}{2:<{3}}\n", '\0', static_cast<char>(kTextBytes), text,
                     kTextBytes - 1);
}

template <class T>
void write_piece(std::ostream& file, std::int64_t data_offset, const Array& array, const Box& box,
                 std::span<const std::byte> section) {
  const std::int64_t count = volume(box.extent);
  std::vector<T> values(array.levels() * count);
  codec::decode_field(section, box, std::span(values).first(count),
                      std::span(values).subspan(count));

  const Index3& grid = array.item().grid;
  const T* row = values.data();
  for (std::int64_t level = 0; level < array.levels(); ++level) {
    for (auto i = box.origin[0]; i < box.origin[0] + box.extent[0]; ++i) {
      for (auto j = box.origin[1]; j < box.origin[1] + box.extent[1]; ++j, row += box.extent[2]) {
        const auto node = ((level * grid[0] + i) * grid[1] + j) * grid[2] + box.origin[2];
        file.seekp(data_offset + node * static_cast<std::int64_t>(sizeof(T)));
        file.write(reinterpret_cast<const char*>(row), box.extent[2] * sizeof(T));
      }
    }
  }
}

/// One piece at a time, so the array need not fit in memory. False if a piece has no good copy.
bool write_array(const Catalog& catalog, const Array& array, const Path& path) {
  const std::string header = npy_header(array);
  std::ofstream file(path, std::ios::binary);
  file << header;
  for (int p = 0; file && p < std::ssize(array.set->pieces); ++p) {
    const Box& box = array.set->pieces[p].boxes[array.index];
    if (volume(box.extent) == 0) continue;
    const Catalog::Piece piece = catalog.read(*array.set, p);
    if (piece.good_copies == 0) return false;
    const auto section = checkpoint::parse_piece(piece.file, {array.set->id, p}).at(array.index);
    const auto write = array.item().value_bytes == 4 ? write_piece<float> : write_piece<double>;
    write(file, std::ssize(header), array, box, section);
  }
  file.close();
  if (!file)
    throw Error(Exit::halted,
                fmt::format("cannot write in {}", absolute(path).parent_path().string()));
  const auto values = array.levels() * volume(array.item().grid);
  resize_file(path, header.size() + values * array.item().value_bytes);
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

int export_newest(const Arguments& arguments) {
  const Catalog catalog(arguments.paths, arguments.folder);
  const Draft draft(arguments.out);
  for (const auto* checkpoint : arguments.choose(catalog)) {
    const auto& manifest = checkpoint->manifest;
    const auto array =
        manifest ? std::optional(find_array(*manifest, arguments.item)) : std::nullopt;
    const bool is_chosen = arguments.step || catalog.is_complete(*checkpoint);
    if (is_chosen && !arguments.step) catalog.require_no_intruder(checkpoint->id);
    if (!array || !is_chosen || !write_array(catalog, *array, draft.path)) {
      fmt::print(stderr, "sbx: PASSING OVER step {}, which cannot be read\n", checkpoint->id.step);
      continue;
    }
    rename(draft.path, arguments.out);
    if (arguments.json) {
      Json json = describe(*checkpoint);
      json.update(
          {{"file", arguments.out}, {"item", array->item().name}, {"shape", array->shape()}});
      print_json(json);
    } else {
      fmt::print("wrote {} from the checkpoint of step {} to {}: [{}]\n", array->item().name,
                 checkpoint->id.step, arguments.out.string(), fmt::join(array->shape(), ", "));
    }
    return 0;
  }
  throw Error(Exit::bad_input, "no checkpoint can be read whole; give the stores of all machines");
}

Action define(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  arguments->add_to(app);
  app.add_option("-o,--out", arguments->out, "The .npy file to write")->required();
  app.add_option("--item", arguments->item, "A protected or kept array; default: the first");
  return [arguments] { return export_newest(*arguments); };
}

const Command kExport("export", "Write an array of the newest readable checkpoint as .npy", define);

}  // namespace
}  // namespace sbx::cli
