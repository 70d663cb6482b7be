#pragma once

#include <optional>
#include <set>
#include <string>

#include "store/store.hpp"

namespace sbx::checkpoint {

/// A set of a store's files, which keeps no name of a piece.
class FileNames {
 public:
  FileNames() = default;
  explicit FileNames(const Inventory& inventory);

  void insert(const PieceId& piece) { pieces_.insert(piece); }
  /// These two are for any file but a piece.
  void insert(const std::string& record) { records_.insert(record); }
  void erase(const std::string& record) { records_.erase(record); }

  [[nodiscard]] bool contains(const PieceId& piece) const { return pieces_.contains(piece); }
  [[nodiscard]] bool contains(const std::string& name) const;
  /// Those that have any file.
  [[nodiscard]] std::set<SetId> sets() const;
  /// The name of one that `other` lacks.
  [[nodiscard]] std::optional<std::string> one_not_in(const FileNames& other) const;

 private:
  PieceIds pieces_;
  std::set<std::string> records_;
};

}  // namespace sbx::checkpoint
