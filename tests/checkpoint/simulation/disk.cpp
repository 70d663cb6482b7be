#include "disk.hpp"

#include <algorithm>
#include <system_error>
#include <utility>

#include "store/format/names.hpp"

namespace sbx::checkpoint::simulation {
namespace {

[[noreturn]] void fail(std::errc code, const Path& path) {
  throw std::system_error(std::make_error_code(code), path.string());
}

}  // namespace

void Disk::Change::apply(Entries& entries) const {
  if (!from.empty() && entries.erase(from) == 0) return;
  if (!to.empty()) entries[to] = node;
}

void Disk::change(Node& folder, Change change) {
  change.apply(folder.entries);
  folder.unsynced.push_back(std::move(change));
}

std::shared_ptr<Disk::Node> Disk::find(const Path& path) const {
  auto node = root_;
  Path walked = "/";
  for (const Path& name : path.relative_path()) {
    walked /= name;
    if (cached != nullptr && cached->contains(walked) && !cached->at(walked)->removed) {
      node = cached->at(walked);
      continue;
    }
    auto entry = node->entries.find(name);
    if (bug == Bug::no_fence && parse_folder_name(name) && entry == node->entries.end()) {
      entry = std::ranges::find_if(node->entries, [](const auto& e) { return !e.second->is_file; });
    }
    if (entry == node->entries.end()) return nullptr;
    node = entry->second;
    if (cached != nullptr && !node->is_file) (*cached)[walked] = node;
  }
  return node;
}

std::shared_ptr<Disk::Node> Disk::require(const Path& path) const {
  auto node = find(path);
  if (!node) fail(std::errc::no_such_file_or_directory, path);
  return node;
}

std::vector<std::string> Disk::list(const Path& folder) {
  before(Call::read);
  std::vector<std::string> names;
  if (const auto node = find(folder)) {
    for (const auto& entry : node->entries) names.push_back(entry.first);
  }
  return names;
}

Buffer Disk::read(const Path& file, std::int64_t offset, std::int64_t count) {
  if (before_piece && file.extension() == ".piece") before_piece(Call::read);
  before(Call::read);
  const Buffer& data = require(file)->data;
  const auto first = data.begin() + std::min(offset, std::ssize(data));
  return {first, first + std::min(count, data.end() - first)};
}

void Disk::plant_bugs(const Path& draft) const {
  const std::string new_name = draft.filename();
  const Path gate = draft.parent_path();
  const auto store = find(gate.parent_path().parent_path() / "checkpoints" / gate.filename());
  const auto set = parse_set_prefix(new_name);
  const bool is_manifest = new_name.find(".manifest") != std::string::npos;
  if (!set || !store) return;
  Node& folder = *store;
  for (const auto& [name, node] : Entries(folder.entries)) {
    const auto other = parse_set_prefix(name);
    if (!other || *other >= *set) continue;
    if (bug == Bug::old_deleted_first && parse_manifest_name(name)) change(folder, {name, "", {}});
    if (bug == Bug::index_rewritten_in_place && is_manifest && parse_manifest_name(name)) {
      node->data.clear();
    }
  }
}

void Disk::write_and_sync(const Path& file, std::int64_t offset, std::span<const std::byte> bytes) {
  if (before_piece && file.native().find(".piece.") != std::string::npos) before_piece(Call::write);
  before(Call::write);
  if (offset == 0) {
    const auto folder = require(file.parent_path());
    if (find(file)) fail(std::errc::file_exists, file);
    auto created = std::make_shared<Node>();
    created->is_file = true;
    change(*folder, {"", file.filename(), created});
    if (bug != Bug::none) plant_bugs(file);
  }
  // From here on it is an open descriptor, which no rename can take away.
  const auto node = require(file);
  before(Call::write);
  node->data.resize(std::max<std::size_t>(node->data.size(), offset + bytes.size()));
  std::ranges::copy(bytes, node->data.begin() + offset);
  node->dirty = true;
  if (bug == Bug::file_not_synced) return;
  try {
    before(Call::sync);
  } catch (const std::system_error&) {
    node->lost = true;
    if (bug != Bug::failed_sync_ignored) throw;
  }
  node->dirty = node->lost;
}

void Disk::make_folder(const Path& folder) {
  before(Call::write);
  auto node = root_;
  for (const Path& name : folder.relative_path()) {
    if (!node->entries.contains(name)) change(*node, {"", name, std::make_shared<Node>()});
    node = node->entries[name];
  }
}

void Disk::sync_folder(const Path& folder) {
  before(Call::read);
  const auto node = require(folder);
  before(Call::sync);
  if (bug == Bug::folder_not_synced && parse_folder_name(folder.filename())) return;
  node->durable = node->entries;
  node->unsynced.clear();
}

void Disk::rename(const Path& from, const Path& to) {
  before(Call::rename);
  // The server looks the last names up itself.
  const auto source = require(from.parent_path());
  const auto folder = require(to.parent_path());
  if (!source->entries.contains(from.filename())) fail(std::errc::no_such_file_or_directory, from);
  const auto node = source->entries[from.filename()];
  const auto target = folder->entries.find(to.filename());
  if (target != folder->entries.end() && !target->second->entries.empty()) {
    fail(std::errc::directory_not_empty, to);
  }
  if (source != folder) change(*source, {from.filename(), "", {}});
  change(*folder, {source == folder ? from.filename() : "", to.filename(), node});
  if (cached != nullptr) cached->erase(from);
}

void Disk::remove(const Path& path) {
  before(Call::remove);
  const auto folder = find(path.parent_path());
  if (!folder || !folder->entries.contains(path.filename())) return;
  Node& node = *folder->entries[path.filename()];
  if (!node.entries.empty()) fail(std::errc::directory_not_empty, path);
  if (bug == Bug::drafts_not_removed && parse_folder_name(path.filename())) return;
  node.removed = true;
  change(*folder, {path.filename(), "", {}});
}

void Disk::lose_power(Random& random) { lose_power(*root_, random); }

void Disk::lose_power(Node& node, Random& random) {
  if (node.dirty && random() % 4 != 0) node.data.resize(random() % (node.data.size() + 1));
  node.dirty = node.lost = node.removed = false;
  for (const Change& pending : std::exchange(node.unsynced, {})) {
    if (random() % 2 == 0) pending.apply(node.durable);
  }
  node.entries = node.durable;
  for (const auto& entry : node.entries) lose_power(*entry.second, random);
}

void Disk::visit(bool durable,
                 const std::function<void(Node&, const std::string&)>& visitor) const {
  const std::function<void(Node&)> walk = [&](Node& folder) {
    for (const auto& [name, node] : Entries(durable ? folder.durable : folder.entries)) {
      // A file that is on its way out through a gate is no copy.
      if (durable && name == "drafts") continue;
      node->is_file ? visitor(folder, name) : walk(*node);
    }
  };
  walk(*root_);
}

void Disk::corrupt(Random& random) {
  Buffer previous;
  visit(false, [&](Node& folder, const std::string& name) {
    Buffer& data = folder.entries[name]->data;
    const auto harm = random() % 8;
    if (harm == 0 && !data.empty()) data[random() % data.size()] ^= std::byte(1 << random() % 8);
    if (harm == 1) data.resize(data.size() / 2);
    if (harm == 2) std::swap(data, previous);
    if (harm != 2) previous = data;
    if (harm == 3) change(folder, {name, "", {}});
  });
}

void Disk::damage(const std::string& file) {
  visit(false, [&](Node& folder, const std::string& name) {
    Buffer& data = folder.entries[name]->data;
    if (name == file && !data.empty()) data[data.size() / 2] ^= std::byte{4};
  });
}

std::map<std::string, const Buffer*> Disk::durable_files() const {
  std::map<std::string, const Buffer*> files;
  visit(true, [&](Node& folder, const std::string& name) {
    const auto& node = folder.durable[name];
    if (!node->dirty && folder.entries.contains(name)) files[name] = &node->data;
  });
  return files;
}

std::vector<std::string> Disk::file_names() const {
  std::vector<std::string> names;
  visit(false, [&](Node& /*folder*/, const std::string& name) { names.push_back(name); });
  return names;
}

}  // namespace sbx::checkpoint::simulation
