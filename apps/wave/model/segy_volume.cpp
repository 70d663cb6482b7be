// SEG-Y traces as a volume: inlines along x, crosslines along y and samples along z.
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <complex>
#include <utility>

#include "model/geometry.hpp"
#include "model/readers.hpp"
#include "model/segy_file.hpp"

namespace wave {
namespace {

constexpr segy::Field kTimeScalar{215, {'i', 2}};
constexpr segy::Field kMuteStart{111, {'i', 2}};
constexpr segy::Field kMuteEnd{113, {'i', 2}};
/// What can move a trace's first sample, each with its scalar: datums, the total
/// static, lags and the delay.
constexpr std::array<std::pair<segy::Field, segy::Field>, 6> kShifts{
    {{{53}, segy::kElevationScalar},
     {{57}, segy::kElevationScalar},
     {{103, {'i', 2}}, kTimeScalar},
     {{105, {'i', 2}}, kTimeScalar},
     {{107, {'i', 2}}, kTimeScalar},
     {segy::kDelay, kTimeScalar}}};

/// A negative scalar divides, and 0 stands for 1.
double scaled(double value, double scalar) {
  return scalar < 0 ? value / -scalar : value * std::max(scalar, 1.0);
}

class SegyVolume {
 public:
  SegyVolume(const FileModel& model, const Problem& problem)
      : model_(model),
        problem_(problem),
        name_(model.path.string()),
        file_(model.path),
        line_bytes_(
            model.line_bytes.value_or(std::array{segy::kInline.byte, segy::kCrossline.byte})),
        lines_(find_lines()),
        corners_{corner(0, 0), corner(1, 0), corner(0, 1)} {
    if (const auto& grid = problem.grid;
        grid[0] != grid[1] && lines_[0].count == grid[1] && lines_[1].count == grid[0]) {
      throw bad_input(
          "{} has the shape [{}, {}, {}], with inlines first, but grid is [{}]; to lay its "
          "crosslines along x, set model.inline_byte = {} and model.crossline_byte = {}",
          name_, grid[1], grid[0], file_.samples(), fmt::join(grid, ", "), line_bytes_[1],
          line_bytes_[0]);
    }
    check_shape(model, {lines_[0].count, lines_[1].count, file_.samples()}, kGridOrder,
                problem.grid);
    if (file_.in_feet() && !model.unit_m_per_s) {
      throw bad_input(R"({} measures in feet (byte 3255); set model.units to "ft/s" or "m/s")",
                      name_);
    }
    check_interval(file_.interval(), "its sample interval (byte 3217)");
    for (const int axis : {0, 1}) check_coordinates(axis);
    for (const int axis : {0, 1}) orient_unnumbered(axis);
  }

  [[nodiscard]] std::vector<double> read(const Box& box) const {
    std::vector<double> values(sbx::volume(box.extent));
    const auto read_column = [&](const Index3& node, std::int64_t column) {
      const auto trace = lines_[0].trace(node[0]) + lines_[1].trace(node[1]);
      const auto header = file_.header(trace);
      if (numbers(header) != Numbers{lines_[0].number(node[0]), lines_[1].number(node[1])})
        irregular();
      check_trace(header, trace, node);
      const auto samples = std::span(values).subspan(column * box.extent[2], box.extent[2]);
      file_.read(trace, node[2], samples);
      const double scale = model_.scaled == false ? 1 : weight(header) * transduction(header);
      for (double& sample : samples) sample *= scale;
    };
    for_each_node({box.origin, {box.extent[0], box.extent[1], 1}}, read_column);
    return values;
  }

 private:
  using Numbers = std::array<double, 2>;  ///< A trace's inline and crossline.

  /// The inlines or the crosslines. Node 0 is the lowest number, whichever way the file runs.
  struct Lines {
    std::int64_t count = 1;
    std::int64_t stride = 1;  ///< In traces.
    double first = 0;
    double step = 0;
    bool is_backwards = false;  ///< By its coordinates, as it has no numbers.

    [[nodiscard]] std::int64_t place(std::int64_t node) const {
      return step < 0 || is_backwards ? count - 1 - node : node;
    }
    [[nodiscard]] std::int64_t trace(std::int64_t node) const { return place(node) * stride; }
    [[nodiscard]] double number(std::int64_t node) const { return first + place(node) * step; }
  };

  [[nodiscard]] Numbers numbers(const SegyFile::Header& header) const {
    return {header[{line_bytes_[0]}], header[{line_bytes_[1]}]};
  }
  [[nodiscard]] Numbers numbers(std::int64_t trace) const {
    return numbers(file_.header(trace % file_.traces()));
  }

  /// Reads few headers, since every rank does it. `read` checks the ones that it relies on.
  [[nodiscard]] std::array<Lines, 2> find_lines() const {
    if (!model_.line_bytes && !model_.axes && file_.has_layout()) {
      throw bad_input(
          "{} has a layout stanza, which is not read; set model.inline_byte (along x) and "
          "model.crossline_byte (along y) as it says",
          name_);
    }
    const auto traces = file_.traces();
    const auto first = numbers(0);
    const auto second = numbers(1);
    if (first == second && first == numbers(traces - 1)) return unnumbered_lines(first);
    if (model_.axes) {
      throw bad_input("{} has line numbers, which give its order; leave model.axes out", name_);
    }
    if (first == second) {
      throw bad_input(
          "{} has several traces with the same inline and crossline, as pre-stack data has for "
          "its offsets; a model needs one trace for each",
          name_);
    }
    const int slow = first[0] == second[0] ? 0 : 1;
    const int fast = 1 - slow;
    std::int64_t length = 1;
    while (length < traces && numbers(length)[slow] == first[slow]) ++length;
    if (length == 1 || traces % length != 0) irregular();
    std::array<Lines, 2> lines;
    lines[fast] = {length, 1, first[fast], second[fast] - first[fast]};
    lines[slow] = {traces / length, length, first[slow], numbers(length)[slow] - first[slow]};
    for (const Lines& each : lines) {
      // Offsets that repeat whole lines, or the whole volume.
      if (each.count > 1 && numbers((each.count - 1) * each.stride) == first) irregular();
    }
    return lines;
  }

  /// Such traces are in the grid's own order, unless some other field says otherwise.
  [[nodiscard]] std::array<Lines, 2> unnumbered_lines(const Numbers& same) const {
    const auto& grid = problem_.grid;
    if (file_.traces() != grid[0] * grid[1]) {
      throw bad_input(
          "{} has {} traces with no inline and crossline numbers at bytes {} and {}, but grid "
          "needs {} x {}",
          name_, file_.traces(), line_bytes_[0], line_bytes_[1], grid[0], grid[1]);
    }
    if (!model_.axes && grid[0] > 1 && grid[1] > 1) refuse_numbers_elsewhere();
    if (model_.axes == AxisOrder{1, 0, 2}) {
      return {Lines{grid[0], 1, same[0]}, Lines{grid[1], grid[0], same[1]}};
    }
    return {Lines{grid[0], grid[1], same[0]}, Lines{grid[1], 1, same[1]}};
  }

  /// A field that changes, but not in one even run through the file, tells of lines.
  void refuse_numbers_elsewhere() const {
    const auto last = file_.traces() - 1;
    const std::array headers{file_.header(0), file_.header(1), file_.header(last)};
    std::vector<int> bytes;
    for (segy::Field field{1}; field.byte < segy::kTraceHeaderBytes; field.byte += 4) {
      const double step = headers[1][field] - headers[0][field];
      if (headers[2][field] != headers[0][field] + last * step) bytes.push_back(field.byte);
    }
    if (bytes.empty()) return;
    throw bad_input(
        "{} has no inline and crossline numbers at bytes {} and {}, but may have them among "
        "bytes {}; set model.inline_byte (along x) and model.crossline_byte (along y), or, if it "
        "has none, "
        R"(model.axes = "xyz" (y fastest) or "yxz")",
        name_, line_bytes_[0], line_bytes_[1], fmt::join(bytes, ", "));
  }

  /// The standard gives it to an integer's last bit. On a float it may be meant, or a stray
  /// default.
  [[nodiscard]] double weight(const SegyFile::Header& header) const {
    const double exponent = header[segy::kWeightExponent];
    if (exponent < 0 || (exponent > 0 && !file_.has_integers())) {
      refuse_scale(
          fmt::format("a weighting factor of 2^{:g} (byte 169), which is only for the last "
                      "bit of integers, and at most 1",
                      -exponent));
    }
    return std::exp2(-exponent);
  }

  /// It turns the samples into another unit, which must be m/s.
  [[nodiscard]] double transduction(const SegyFile::Header& header) const {
    const auto overlaps = [](int byte) { return byte + 3 >= 203 && byte <= 212; };
    if (std::ranges::any_of(line_bytes_, overlaps)) return 1;
    const double mantissa = header[segy::kTransductionMantissa];
    const double constant =
        mantissa == 0 ? 1 : mantissa * std::pow(10.0, header[segy::kTransductionExponent]);
    if (mantissa != 0 && header[segy::kTransductionUnit] == segy::kMetresPerSecond) return constant;
    // Revision 0 leaves these bytes to the writer.
    if (file_.revision().first == 0 && !model_.scaled) return 1;
    if (std::abs(constant - 1) > 1e-9) {
      refuse_scale(fmt::format(
          "a transduction constant of {:g} (byte 205), but not to m/s (byte 211)", constant));
    } else if (const double unit = header[segy::kSampleUnit];
               unit > 0 && unit != segy::kMetresPerSecond && !model_.unit_m_per_s) {
      throw bad_input(
          "{}: its samples have the unit {:g} (byte 203), which is no speed; if they are speeds, "
          "set model.units",
          name_, unit);
    }
    return constant;
  }

  void refuse_scale(const std::string& stated) const {
    if (model_.scaled) return;
    throw bad_input(R"({} has {}; set model.scale_factors = "applied" or "ignored")", name_,
                    stated);
  }

  [[nodiscard]] double metres() const { return file_.in_feet() ? 0.3048 : 1; }

  /// Depths stand where the standard has microseconds: as thousandths, or as whole units.
  void check_interval(double interval, const char* where) const {
    const auto fits = [&](double unit_m) {
      return is_length(interval, problem_.spacing_m[2], unit_m);
    };
    if (interval == 0 || file_.samples() == 1 || fits(metres()) || fits(metres() / 1000)) return;
    refuse_spacing(model_, problem_, 2,
                   fmt::format("{} is {:g}, which is {:g} m if it is a depth", where, interval,
                               interval / 1000 * metres()));
  }

  [[nodiscard]] SegyFile::Header corner(int x, int y) const {
    return file_.header(lines_[0].trace(x * (lines_[0].count - 1)) +
                        lines_[1].trace(y * (lines_[1].count - 1)));
  }

  [[nodiscard]] bool holds_lines(int byte) const {
    return std::ranges::any_of(line_bytes_, [&](int line) { return std::abs(line - byte) < 4; });
  }

  /// The first pair of coordinates that changes: the midpoint's, the source's or the receiver's.
  [[nodiscard]] int coordinate_byte() const {
    for (const auto field : {segy::kMidpointX, segy::kSourceX, segy::kReceiverX}) {
      const auto at = [&](int i) { return place_m(corners_[i], field.byte); };
      if (!holds_lines(field.byte) && (at(0) != at(1) || at(0) != at(2))) return field.byte;
    }
    return 0;
  }
  [[nodiscard]] double unit_m(const SegyFile::Header& header) const {
    return scaled(metres(), header[segy::kCoordinateScalar]);
  }
  [[nodiscard]] std::complex<double> place_m(const SegyFile::Header& header, int byte) const {
    return unit_m(header) * std::complex(header[{byte}], header[{byte + 4}]);
  }
  /// From node 0 to the far end of an axis.
  [[nodiscard]] std::complex<double> side_m(int axis, int byte) const {
    return place_m(corners_[1 + axis], byte) - place_m(corners_[0], byte);
  }

  /// Turns an axis round if the map's coordinate of that name falls along it. A section may have
  /// only the other.
  void orient_unnumbered(int axis) {
    const int byte = coordinate_byte();
    if (byte == 0 || lines_[axis].step != 0) return;
    const std::array side{side_m(axis, byte).real(), side_m(axis, byte).imag()};
    const bool has_only_other = side[axis] == 0 && lines_[1 - axis].count == 1;
    lines_[axis].is_backwards = side[has_only_other ? 1 - axis : axis] < 0;
    corners_ = {corner(0, 0), corner(1, 0), corner(0, 1)};
  }

  void check_coordinates(int axis) const {
    const int byte = coordinate_byte();
    const auto gaps = lines_[axis].count - 1;
    if (byte == 0 || gaps == 0) return;
    const auto side = side_m(axis, byte);
    const auto other = side_m(1 - axis, byte);
    const double slack_m = 1.5 * unit_m(corners_[0]) + 1e-3 * std::abs(side);
    const auto refuse = [&](const std::string& fault) {
      refuse_spacing(model_, problem_, axis,
                     fmt::format("its coordinates (bytes {} and {}) {}", byte, byte + 4, fault));
    };
    if (corners_[0][segy::kCoordinateUnit] > 1) refuse("are angles");
    if (side != 0.0 && std::abs(std::abs(side) - gaps * problem_.spacing_m[axis]) > slack_m) {
      refuse(fmt::format("put the {}s {:g} m apart", axis == 0 ? "inline" : "crossline",
                         std::abs(side) / gaps));
    }
    if (std::abs((side * std::conj(other)).real()) >
        2 * slack_m * (std::abs(side) + std::abs(other))) {
      refuse("put the lines at no right angle");
    }
  }

  /// A trace is understood if it is live, lies on the grid, and has its samples where the first
  /// has.
  void check_trace(const SegyFile::Header& header, std::int64_t trace, const Index3& node) const {
    const auto refuse = [&](const std::string& fault, unsigned open) {
      doubt(model_, fmt::format("trace {} {}", trace + 1, fault), open);
    };
    if (header[segy::kTraceKind] == 2 || header[segy::kTraceKind] == 3) {
      refuse("is marked as dead or as a dummy (byte 29)", kGaps);
    }
    if (header[kMuteEnd] > header[kMuteStart] && !holds_lines(kMuteEnd.byte))
      refuse("is partly muted (byte 113)", kGaps);
    if (header[segy::kTraceSamples] != corners_[0][segy::kTraceSamples]) {
      refuse("and the first differ in their count of samples (byte 115)", kGaps);
    }
    // An interval too long for these two bytes is in the file's header alone.
    if (file_.interval() <= UINT16_MAX)
      check_interval(header[segy::kTraceInterval], "a trace's sample interval (byte 117)");
    for (const auto& shift : kShifts) {
      const auto value_in = [&](const SegyFile::Header& one) {
        return scaled(one[shift.first], holds_lines(shift.second.byte) ? 1 : one[shift.second]);
      };
      if (value_in(header) == value_in(corners_[0]) || holds_lines(shift.first.byte)) continue;
      refuse(fmt::format("and the first start at different depths (byte {}, scaled by byte {})",
                         shift.first.byte, shift.second.byte),
             kSpacing);
    }
    const int byte = coordinate_byte();
    if (byte == 0) return;
    auto miss = place_m(header, byte) - place_m(corners_[0], byte);
    for (const int axis : {0, 1}) {
      miss -= side_m(axis, byte) * (node[axis] / std::max(lines_[axis].count - 1.0, 1.0));
    }
    if (std::abs(miss) >
        4 * unit_m(header) + 0.02 * std::min(problem_.spacing_m[0], problem_.spacing_m[1])) {
      refuse(fmt::format("has coordinates (byte {}) {:g} m off an even grid", byte, std::abs(miss)),
             kSpacing);
    }
  }

  [[noreturn]] void irregular() const {
    throw bad_input(
        "{} is not a regular volume: it needs one trace for each inline (byte {}) and crossline "
        "(byte {}), sorted and evenly numbered; model.inline_byte and model.crossline_byte name "
        "other bytes",
        name_, line_bytes_[0], line_bytes_[1]);
  }

  const FileModel& model_;
  const Problem& problem_;
  std::string name_;
  SegyFile file_;
  std::array<int, 2> line_bytes_;
  std::array<Lines, 2> lines_;
  std::array<SegyFile::Header, 3> corners_;  ///< At node 0, and at the far ends of x and of y.
};

}  // namespace

std::vector<double> read_segy(const FileModel& model, const Problem& problem, const Box& box) {
  return SegyVolume(model, problem).read(box);
}

}  // namespace wave
