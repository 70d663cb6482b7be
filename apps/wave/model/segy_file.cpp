#include "model/segy_file.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

#include "model/geometry.hpp"
#include "problem.hpp"

namespace wave {
namespace {

constexpr int kIbmFloat = 1;
constexpr std::int64_t kMostTexts = 1024;

/// The format code is below 256, so its two bytes tell the byte order.
bool is_big_endian(const File& file, const std::string& name) {
  const auto head = file.head(segy::kFileHeaderBytes);
  if (head.size() < segy::kFileHeaderBytes) throw bad_input("{} is cut off or not SEG-Y", name);
  return head[segy::kFormat.byte - 1] == 0;
}

SampleType sample_type(double format, bool big_endian, const std::string& name) {
  const std::map<double, SampleType> types{{kIbmFloat, {'u', 4}}, {2, {'i', 4}},  {3, {'i', 2}},
                                           {5, {'f', 4}},         {6, {'f', 8}},  {8, {'i', 1}},
                                           {9, {'i', 8}},         {10, {'u', 4}}, {11, {'u', 2}},
                                           {12, {'u', 8}},        {16, {'u', 1}}};
  const auto found = types.find(format);
  if (found == types.end()) {
    throw bad_input("{} is not SEG-Y with samples in format 1 to 3, 5, 6, 8 to 12 or 16", name);
  }
  return {found->second.kind, found->second.bytes, big_endian};
}

/// A sign, a power of 16 in excess 64, and a fraction of 24 bits.
double from_ibm(std::uint32_t bits) {
  const double size = std::ldexp(bits & 0xffffff, 4 * static_cast<int>((bits >> 24) & 127) - 280);
  return bits >> 31 != 0 ? -size : size;
}

}  // namespace

double SegyFile::Header::operator[](segy::Field field) const {
  double value = 0;
  field.type.big_endian = big_endian_;
  decode_samples(field.type, std::as_bytes(std::span(bytes_)).subspan(field.byte - 1), {&value, 1});
  return value;
}

SegyFile::SegyFile(const std::filesystem::path& path)
    : name_(path.string()),
      file_(File::open(path)),
      big_endian_(is_big_endian(file_, name_)),
      header_(file_.head(segy::kFileHeaderBytes), big_endian_),
      type_(sample_type(header_[segy::kFormat], big_endian_, name_)) {
  const double offset = since_revision_2(segy::kFirstTraceOffset);
  const double texts = header_[segy::kExtendedTexts];
  const bool found =
      offset > 0 ? find_traces(offset)
                 : find_traces(texts == -1 ? end_of_texts()
                                           : segy::kFileHeaderBytes + texts * segy::kTextBytes);
  // Revision 0 leaves the count of texts unassigned, though some of its writers fill it in.
  if (found || (header_[segy::kRevision] == 0 && find_traces(segy::kFileHeaderBytes))) return;
  throw bad_input(
      "{} is cut off, or its traces differ in length: its {} bytes are not whole traces of {} "
      "samples (byte 3221) after {:g} extended textual headers (byte 3505)",
      name_, file_.size(), samples_, texts);
}

SegyFile::Revision SegyFile::revision() const {
  const Revision stated{header_[segy::kRevision], header_[segy::kMinorRevision]};
  // Little-endian writers often swap the two.
  const bool swapped = !big_endian_ && stated.first < stated.second;
  return swapped ? Revision{stated.second, stated.first} : stated;
}

double SegyFile::since_revision_2(segy::Field field) const {
  return revision().first == 2 ? header_[field] : 0;
}

std::int64_t SegyFile::end_of_texts() const {
  const auto head = file_.head(segy::kFileHeaderBytes + kMostTexts * segy::kTextBytes);
  // "EndText", in ASCII and in EBCDIC.
  const auto at = std::min(head.find("EndText", segy::kFileHeaderBytes),
                           head.find("\xC5\x95\x84\xE3\x85\xA7\xA3", segy::kFileHeaderBytes));
  if (at == std::string::npos) return -1;
  const auto texts =
      (static_cast<std::int64_t>(at) - segy::kFileHeaderBytes) / segy::kTextBytes + 1;
  return segy::kFileHeaderBytes + texts * segy::kTextBytes;
}

bool SegyFile::find_traces(double first_byte) {
  const auto end =
      file_.size() -
      segy::kTextBytes * std::llround(std::max(since_revision_2(segy::kTrailerTexts), 0.0));
  if (first_byte < segy::kFileHeaderBytes || first_byte + segy::kTraceHeaderBytes > end)
    return false;
  first_byte_ = std::llround(first_byte);
  // Cropping tools leave stale counts in the traces' headers, so the file's header decides.
  samples_ = std::llround(since_revision_2(segy::kExtendedSamples));
  if (samples_ == 0) samples_ = std::llround(header_[segy::kSamples]);
  if (samples_ == 0) samples_ = std::llround(header(0)[segy::kTraceSamples]);
  // Revision 2.0 gives this count 4 bytes, and 2.1 the first 2. The others are then the survey's
  // type.
  const double upper = since_revision_2({segy::kAdditionalHeaders.byte, {'u', 2}});
  const double additional =
      upper > 0 || revision().second > 0 ? upper : since_revision_2(segy::kAdditionalHeaders);
  header_bytes_ = segy::kTraceHeaderBytes * (1 + std::llround(additional));
  trace_bytes_ = header_bytes_ + samples_ * type_.bytes;
  traces_ = (end - first_byte_) / trace_bytes_;
  return samples_ > 0 && (end - first_byte_) % trace_bytes_ == 0;
}

bool SegyFile::has_integers() const {
  return type_.kind != 'f' && header_[segy::kFormat] != kIbmFloat;
}

bool SegyFile::has_layout() const {
  constexpr std::size_t kNameBytes = 40;
  const auto head =
      file_.head(std::min(first_byte_, segy::kFileHeaderBytes + kMostTexts * segy::kTextBytes));
  for (std::size_t at = segy::kFileHeaderBytes; at < head.size(); at += segy::kTextBytes) {
    // "((SEG:Layout", in ASCII and in EBCDIC, whose "(" is ASCII's "M".
    const auto name = head.substr(at, kNameBytes);
    if (matches(name, R"(\(\( *seg *: *layout[\s\S]*)") ||
        (name.starts_with("MM") && name.find("\xD3\x81\xA8\x96\xA4\xA3") != std::string::npos)) {
      return true;
    }
  }
  return false;
}

double SegyFile::interval() const {
  const double extended = since_revision_2(segy::kExtendedInterval);
  return extended != 0 ? extended : header_[segy::kInterval];
}

SegyFile::Header SegyFile::header(std::int64_t trace) const {
  std::string bytes(segy::kTraceHeaderBytes, 0);
  file_.read(first_byte_ + trace * trace_bytes_, std::as_writable_bytes(std::span(bytes)));
  return {std::move(bytes), big_endian_};
}

void SegyFile::read(std::int64_t trace, std::int64_t first_sample, std::span<double> values) const {
  std::vector<std::byte> bytes(values.size() * type_.bytes);
  file_.read(first_byte_ + trace * trace_bytes_ + header_bytes_ + first_sample * type_.bytes,
             bytes);
  decode_samples(type_, bytes, values);
  if (header_[segy::kFormat] != kIbmFloat) return;
  for (double& value : values) value = from_ibm(static_cast<std::uint32_t>(value));
}

}  // namespace wave
