#include "checkpoint/protocol/file_names.hpp"

namespace sbx::checkpoint {

FileNames::FileNames(const Inventory& inventory) : pieces_(inventory.pieces) {
  for (const SetId& id : inventory.manifests) insert(manifest_name(id));
  for (const SetId& id : inventory.lists) insert(list_name(id));
  if (inventory.start) insert(kRosterName);
  if (inventory.mark) insert(kMarkName);
}

bool FileNames::contains(const std::string& name) const {
  const auto piece = parse_piece_name(name);
  return piece ? contains(*piece) : records_.contains(name);
}

std::set<SetId> FileNames::sets() const {
  std::set<SetId> all;
  for (const PieceId& piece : pieces_) all.insert(piece.set);
  for (const std::string& name : records_) {
    if (const auto set = parse_set_prefix(name)) all.insert(*set);
  }
  return all;
}

std::optional<std::string> FileNames::one_not_in(const FileNames& other) const {
  for (const std::string& name : records_) {
    if (!other.records_.contains(name)) return name;
  }
  for (const PieceId& piece : pieces_) {
    if (!other.contains(piece)) return piece_name(piece);
  }
  return std::nullopt;
}

}  // namespace sbx::checkpoint
