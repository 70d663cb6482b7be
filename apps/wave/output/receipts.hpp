#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace wave {

/// Which results in a folder need not be written again. A receipt ties a file, as it then lay on
/// the disk, to the origin of its content. One that is lost only costs the writing.
class Receipts {
 public:
  explicit Receipts(std::filesystem::path folder);

  /// `stamp` is that of the file once it has its name.
  void add(const std::string& name, const std::string& origin, std::uint64_t stamp) const;
  /// Whether an earlier start wrote `name` from `origin`, and nothing has touched it since.
  [[nodiscard]] bool has(const std::string& name, const std::string& origin) const;
  /// Whether nothing has touched any file that has a receipt, apart from setting it aside.
  [[nodiscard]] bool are_untouched() const;
  /// For a file that is no longer a result.
  void withdraw(const std::string& name) const;

 private:
  std::filesystem::path folder_;
  std::map<std::string, std::string> earlier_;
};

}  // namespace wave
