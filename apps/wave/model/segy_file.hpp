#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <utility>

#include "file.hpp"
#include "segy.hpp"

namespace wave {

/// A SEG-Y file as a list of traces of one length.
class SegyFile {
 public:
  class Header {
   public:
    Header(std::string bytes, bool big_endian)
        : bytes_(std::move(bytes)), big_endian_(big_endian) {}
    double operator[](segy::Field field) const;

   private:
    std::string bytes_;
    bool big_endian_;
  };

  explicit SegyFile(const std::filesystem::path& path);

  [[nodiscard]] std::int64_t traces() const { return traces_; }
  [[nodiscard]] std::int64_t samples() const { return samples_; }
  /// Between samples, in whatever unit the writer chose. 0 if it is not stated.
  [[nodiscard]] double interval() const;
  using Revision = std::pair<double, double>;  ///< Major and minor.
  [[nodiscard]] Revision revision() const;
  [[nodiscard]] bool has_integers() const;
  /// Whether a stanza of revision 2.1 gives the traces' headers a layout of its own.
  [[nodiscard]] bool has_layout() const;
  [[nodiscard]] bool in_feet() const { return header_[segy::kLengthUnit] == 2; }

  [[nodiscard]] Header header(std::int64_t trace) const;
  void read(std::int64_t trace, std::int64_t first_sample, std::span<double> values) const;

 private:
  /// A field that revision 2 added. Older files may hold anything there.
  [[nodiscard]] double since_revision_2(segy::Field field) const;
  /// Whether whole traces fill the file from there on.
  bool find_traces(double first_byte);
  [[nodiscard]] std::int64_t end_of_texts() const;

  std::string name_;
  File file_;
  bool big_endian_;
  Header header_;
  SampleType type_;
  std::int64_t samples_ = 0;
  std::int64_t first_byte_ = 0;
  std::int64_t header_bytes_ = 0;
  std::int64_t trace_bytes_ = 0;
  std::int64_t traces_ = 0;
};

}  // namespace wave
