// Reads what a run has stored, in one process and without MPI. It is safe beside a running job,
// which may however delete the checkpoint meanwhile.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sbx/box.hpp"
#include "sbx/error.hpp"
#include "sbx/export.h"

namespace sbx {

struct StoredArray {
  enum class Kind { field, wave_pair, series };

  std::string name;
  Kind kind = Kind::field;
  Index3 grid{};
  int value_bytes = 0;  ///< 4 or 8.
  /// A series' steps. A field has only 0, and a wave pair 0 for `u` and 1 for `u_previous`.
  std::vector<std::int64_t> frames{};
  /// Of one copy of the sets that hold it, which a protected array shares with the rest of the
  /// state.
  std::int64_t stored_bytes = 0;
};

struct ReaderOptions {
  /// Of several runs in a launcher's stores, the one with this output folder.
  std::filesystem::path folder{};
  /// The checkpoint's. Default: the one that a restart would take.
  std::optional<std::int64_t> step{};
};

class SBX_EXPORT Reader {
 public:
  /// Each path is a store, an archive, or a folder with stores inside it.
  explicit Reader(const std::vector<std::filesystem::path>& stores,
                  const ReaderOptions& options = {});
  Reader(Reader&&) noexcept;
  Reader& operator=(Reader&&) noexcept;
  ~Reader();

  /// The checkpoint's.
  [[nodiscard]] std::int64_t step() const;
  /// The protected arrays, the kept ones and the series.
  [[nodiscard]] const std::vector<StoredArray>& arrays() const;

  /// Fills `values`, which is dense over `box`, with zeros where no rank had any. `T` is the
  /// array's.
  template <class T>
  void read(const std::string& name, std::int64_t frame, const Box& box, std::span<T> values);

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace sbx
