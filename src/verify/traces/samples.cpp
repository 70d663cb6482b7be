#include "verify/traces/samples.hpp"

#include <algorithm>
#include <array>
#include <cfloat>
#include <cmath>
#include <cstring>
#include <iterator>
#include <map>
#include <utility>

#include "base/assert.hpp"

namespace sbx::run {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr std::uint64_t kMostSteps = std::uint64_t{1} << 48;
/// Rows are doubles, so they are closed into a segment long before they take much room.
constexpr std::size_t kRowsInASegment = 256;

template <class T>
std::vector<T> transposed(std::span<const double> rows, std::size_t width) {
  const auto steps = rows.size() / width;
  std::vector<T> columns(rows.size());
  for (std::size_t step = 0; step < steps; ++step) {
    for (std::size_t i = 0; i < width; ++i) {
      columns[i * steps + step] = static_cast<T>(rows[step * width + i]);
    }
  }
  return columns;
}

template <class T>
std::vector<T> numbers_in(std::span<const std::byte> bytes) {
  std::vector<T> numbers(bytes.size() / sizeof(T));
  std::memcpy(numbers.data(), bytes.data(), bytes.size());
  return numbers;
}

std::int64_t get_below(base::ByteReader& in, std::uint64_t end) {
  const auto value = in.get_varint();
  if (value >= end) in.fail("a count is out of range");
  return static_cast<std::int64_t>(value);
}

}  // namespace

bool fits_a_float(double sample) {
  return std::abs(sample) <= FLT_MAX && static_cast<float>(sample) == sample;
}

Segment::Segment(std::vector<std::int64_t> receivers, std::int64_t first_step,
                 std::span<const double> rows)
    : receivers_(std::move(receivers)), first_step_(first_step) {
  SBX_ASSERT(!receivers_.empty() && !rows.empty() && rows.size() % receivers_.size() == 0);
  steps_ = std::ssize(rows) / std::ssize(receivers_);
  if (std::ranges::all_of(rows, fits_a_float)) {
    samples_ = transposed<float>(rows, receivers_.size());
  } else {
    samples_ = transposed<double>(rows, receivers_.size());
  }
}

Segment::Segment(base::ByteReader& in) {
  if (in.get<std::uint8_t>() != kFormatVersion) in.fail("a newer sbx wrote them");
  const auto width = in.get<std::uint8_t>();
  first_step_ = get_below(in, kMostSteps);
  steps_ = get_below(in, kMostSteps);
  for (auto count = in.get_varint(); count > 0; --count) {
    receivers_.push_back(get_below(in, kMostReceivers));
  }
  if (width != sizeof(float) && width != sizeof(double)) in.fail("no such type of sample");
  if (steps_ == 0 || receivers_.empty()) in.fail("a segment is empty");
  if (std::cmp_greater(steps_, in.rest().size() / receivers_.size())) in.fail("they are cut short");
  const auto bytes = in.get_bytes(receivers_.size() * steps_ * width);
  if (width == sizeof(float)) {
    samples_ = numbers_in<float>(bytes);
  } else {
    samples_ = numbers_in<double>(bytes);
  }
}

void Segment::write(base::ByteWriter& out, IndexRange receivers, IndexRange steps) const {
  if (steps.end <= first_step_ || steps.first >= first_step_ + steps_) return;
  std::vector<std::size_t> places;
  for (std::size_t i = 0; i < receivers_.size(); ++i) {
    if (receivers_[i] >= receivers.first && receivers_[i] < receivers.end) places.push_back(i);
  }
  write_some(out, places, steps);
}

void Segment::write_some(base::ByteWriter& out, std::span<const std::size_t> places,
                         IndexRange steps) const {
  const auto first = std::max(steps.first, first_step_);
  const auto length = std::min(steps.end, first_step_ + steps_) - first;
  const std::int64_t count = std::ssize(places);
  if (length <= 0 || count == 0) return;
  std::visit(
      [&]<class T>(const std::vector<T>& samples) {
        out.put(kFormatVersion);
        out.put<std::uint8_t>(sizeof(T));
        for (const auto number : {first, length, count}) out.put_varint(number);
        for (const auto i : places) out.put_varint(receivers_[i]);
        for (const auto i : places) {
          out.put_bytes(
              std::as_bytes(std::span(samples).subspan(i * steps_ + first - first_step_, length)));
        }
      },
      samples_);
}

std::vector<Segment> read_segments(std::span<const std::byte> bytes) {
  base::ByteReader in(bytes, "traces");
  std::vector<Segment> segments;
  while (!in.rest().empty()) segments.emplace_back(in);
  return segments;
}

void Samples::add_row(std::int64_t step, std::span<const double> row) {
  SBX_ASSERT(row.size() == receivers_.size());
  if (row.empty()) return;
  if (rows_.empty()) first_row_ = step;
  SBX_ASSERT(step == first_row_ + std::ssize(rows_) / std::ssize(row));
  rows_.insert(rows_.end(), row.begin(), row.end());
  for (std::size_t i = 0; i < row.size(); ++i) count(receivers_[i], row[i]);
  if (rows_.size() == kRowsInASegment * row.size()) close_rows();
}

void Samples::add(Segment segment, bool stored) {
  segment.for_each([&](auto receiver, auto /*step*/, double sample) { count(receiver, sample); });
  (stored ? stored_ : new_).push_back(std::move(segment));
}

std::vector<std::byte> Samples::take_new() {
  close_rows();
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  for (const auto& segment : new_) segment.write(out);
  std::ranges::move(std::exchange(new_, {}), std::back_inserter(stored_));
  return bytes;
}

std::vector<std::byte> Samples::pack(IndexRange receivers, IndexRange steps) {
  close_rows();
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  for (const auto* segments : {&stored_, &new_}) {
    for (const auto& segment : *segments) segment.write(out, receivers, steps);
  }
  return bytes;
}

void Samples::deal(std::span<const int> owners, int self,
                   const std::function<void(int, std::vector<std::byte>)>& send) {
  constexpr std::int64_t kPartBytes = 1 << 20;
  close_rows();
  std::map<int, std::vector<std::byte>> parts;
  for (const auto* segments : {&stored_, &new_}) {
    for (const auto& segment : *segments) {
      std::map<int, std::vector<std::size_t>> places;
      for (std::size_t i = 0; const auto receiver : segment.receivers())
        places[owners[receiver]].push_back(i++);
      places.erase(self);
      const auto most = static_cast<std::size_t>(kPartBytes / 8 / segment.steps() + 1);
      for (const auto& [owner, all] : places) {
        for (std::size_t done = 0; done < all.size(); done += most) {
          base::ByteWriter out(parts[owner]);
          segment.write_some(out, std::span(all).subspan(done, std::min(most, all.size() - done)));
          if (std::ssize(parts[owner]) >= kPartBytes) send(owner, std::exchange(parts[owner], {}));
        }
      }
    }
  }
  for (auto& [owner, part] : parts) {
    if (!part.empty()) send(owner, std::move(part));
  }
}

void Samples::add_squares(std::span<double> sums, const std::function<bool(std::int64_t)>& counts) {
  close_rows();
  for (const auto* segments : {&stored_, &new_}) {
    for (const auto& segment : *segments) {
      segment.for_each([&](std::int64_t receiver, std::int64_t step, double sample) {
        if (counts(step)) sums[receiver] += sample * sample;
      });
    }
  }
}

void Samples::in_order(std::span<const Segment> others,
                       const std::function<void(std::int64_t, double)>& visit) {
  close_rows();
  std::vector<const Segment*> all;
  for (const auto segments : std::array<decltype(others), 3>{stored_, new_, others}) {
    for (const Segment& segment : segments) all.push_back(&segment);
  }
  std::ranges::sort(all, {}, &Segment::first_step);
  for (const Segment* segment : all)
    segment->for_each(
        [&](auto receiver, auto /*step*/, double sample) { visit(receiver, sample); });
}

void Samples::count(std::int64_t receiver, double sample) {
  if (receiver >= std::ssize(totals_)) totals_.resize(receiver + 1);
  totals_[receiver].samples += 1;
  totals_[receiver].squares += sample * sample;
}

void Samples::close_rows() {
  if (rows_.empty()) return;
  new_.emplace_back(receivers_, first_row_, rows_);
  rows_.clear();
}

}  // namespace sbx::run
