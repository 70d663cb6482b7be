// A file of the program's own that follows the run's checkpoints. docs/streams.md has the rules.
#pragma once

#include <complex>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <ranges>
#include <span>
#include <string_view>
#include <type_traits>

#include "sbx/export.h"
#include "sbx/run.hpp"

namespace sbx {

namespace stream {
class OpenStream;
}

/// After any failure, stop, second pass or repeat of the command, the file is the one that an
/// unbroken run writes, within the tolerance. Every call is collective. `step` counts the steps
/// done, from 1.
class SBX_EXPORT Stream {
 public:
  /// In place of a step. Every start gives its header before the run is restored, and its trailer
  /// after the run has finished.
  static constexpr std::int64_t kHeader = 0;
  static constexpr std::int64_t kTrailer = -1;

  /// A text, or a contiguous range of plain values. Their bytes are written as they are.
  struct Data {
    Data() = default;
    Data(std::span<const std::byte> all, std::int64_t each) : bytes(all), value_bytes(each) {}
    // NOLINTBEGIN(google-explicit-constructor)
    Data(const char* text) : Data(std::string_view(text)) {}
    template <std::ranges::contiguous_range Range>
    requires std::is_trivially_copyable_v<std::ranges::range_value_t<Range>> Data(
        const Range& values)
        : Data(std::as_bytes(std::span(values)), sizeof(std::ranges::range_value_t<Range>)) {
      using T = std::ranges::range_value_t<Range>;
      if (std::is_same_v<T, float> || std::is_same_v<T, std::complex<float>>) real_bytes = 4;
      if (std::is_same_v<T, double> || std::is_same_v<T, std::complex<double>>) real_bytes = 8;
    }
    // NOLINTEND(google-explicit-constructor)

    std::span<const std::byte> bytes;
    std::int64_t value_bytes = 1;
    std::int64_t real_bytes = 0;  ///< 4 or 8, if the values are known to consist of such reals.
    std::span<const std::byte> native{};  ///< Those reals, if `bytes` has another byte order.
  };

  /// Make it before `solve` or the first task. A relative `file` lies in the output folder.
  Stream(Run& run, const std::filesystem::path& file);

  /// Writes `data` once. Each rank gives the same, or nothing.
  void append(std::int64_t step, const Data& data);
  /// Writes what each rank gives, in the order of the ranks.
  void append_parts(std::int64_t step, const Data& part);
  /// Writes an array over `grid` in C order, however the ranks' boxes divide it.
  void append_field(std::int64_t step, const Data& values, const Index3& grid, const Box& box,
                    const Halo& halo = {});

 private:
  [[nodiscard]] stream::OpenStream& opened() const;

  std::weak_ptr<stream::OpenStream> open_;
  /// It lasts as long as `open_`.
  std::function<void(const Data&, const Box&, const Halo&)> require_no_nan_;
};

}  // namespace sbx
