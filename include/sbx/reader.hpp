// Reads what a run has stored, in one process and without MPI. It is safe beside a running job,
// which may however delete the checkpoint meanwhile.
#pragma once

#include <complex>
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
#include "sbx/traces.hpp"

namespace sbx {

struct StoredArray {
  enum class Kind { field, wave_pair, series };

  std::string name;
  Kind kind = Kind::field;
  Index3 grid{};
  int value_bytes = 0;  ///< 4 or 8, and twice that if it is complex.
  bool is_complex = false;
  /// A series' steps. A field has only 0, and a wave pair 0 for `u` and 1 for `u_previous`.
  std::vector<std::int64_t> frames{};
  /// Of one copy of the sets that hold it, which a protected array shares with the rest of the
  /// state.
  std::int64_t stored_bytes = 0;
};

struct ReaderOptions {
  /// The output folder of the run to read, or its last parts. Stores with several runs need it.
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
  /// What the receivers had read by then. It reads every piece that has samples.
  [[nodiscard]] TraceTable traces() const;

  /// Fills `values`, which is dense over `box`, with zeros where no rank had any. `T` is the
  /// array's: `float`, `double`, or a `std::complex` of one.
  template <class T>
  void read(const std::string& name, std::int64_t frame, const Box& box, std::span<T> values);

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace sbx
