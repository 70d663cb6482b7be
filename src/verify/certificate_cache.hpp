// Where one rank keeps its latest certificates: beside the stores, or else in the process's memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

namespace sbx::run {

/// Whether a certificate is the same on all ranks, or each has a part of its own. One of a `job` is
/// the same on all, and serves no other.
enum class Scope : std::uint8_t { run, rank, job };

/// No call is collective. A disk that fails, hangs or is nearly full only loses certificates.
class CertificateCache {
 public:
  /// `out` is the run's output folder, or empty. It touches no file.
  explicit CertificateCache(const std::filesystem::path& out);

  [[nodiscard]] std::optional<std::vector<std::byte>> read(Scope scope, int rank,
                                                           std::uint64_t key);
  void write(Scope scope, int rank, std::uint64_t key, std::vector<std::byte> bytes);
  /// Whether they lie in this machine's store, and so are lost with it.
  [[nodiscard]] bool is_in_store() { return is_in_store_ && has_folder(); }
  /// If so, the ranks whose parts are there.
  [[nodiscard]] std::vector<int> ranks_with(std::uint64_t key);

 private:
  /// Returns a default value if the disk takes too long, and leaves it alone from then on.
  template <class Work>
  auto on_disk(Work work);
  bool has_folder();
  [[nodiscard]] std::filesystem::path file_of(Scope scope, int rank, std::uint64_t key) const;

  std::filesystem::path folder_;  ///< Empty if there is none.
  bool is_in_store_ = false;
  bool is_vetted_ = false;
};

}  // namespace sbx::run
