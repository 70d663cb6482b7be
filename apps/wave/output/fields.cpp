#include "output/fields.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <set>
#include <utility>
#include <vector>

#include "file.hpp"
#include "model/npy.hpp"

namespace wave {
namespace {

constexpr std::int64_t kPieceBytes = 1 << 20;
/// One long sync at the end would look like a stall.
constexpr std::int64_t kBytesBetweenSyncs = 256 << 20;
constexpr std::int64_t kMaxSliceNodes = 512;

std::string state_name(std::int64_t step) { return fmt::format("state_{}.npy", step); }

/// Cuts a home box into pieces of whole rows, and calls `visit(first_row, rows)` for each.
template <class Visit>
void for_each_piece(const Box& box, std::int64_t row_bytes, Visit visit) {
  const auto rows = box.extent[0] * box.extent[1];
  const auto rows_at_once = std::max<std::int64_t>(kPieceBytes / row_bytes, 1);
  for (std::int64_t row = 0; row < rows; row += rows_at_once) {
    visit(row, std::min(rows_at_once, rows - row));
  }
}

/// Rows of `box`, from `row` on, in a whole-grid array that starts at `offset`.
struct Place {
  std::int64_t offset;
  Box box;
  std::int64_t row;
};

/// Writes the ranks' pieces into the root's file. It fetches small ones many at a time.
class Collector {
 public:
  Collector(const Team& team, const File& file, const Index3& grid, std::int64_t row_bytes,
            std::function<void()> after_piece)
      : team_(team),
        file_(file),
        grid_(grid),
        row_bytes_(row_bytes),
        after_piece_(std::move(after_piece)) {}

  void write(const Place& place, std::span<const std::byte> bytes) {
    const auto& box = place.box;
    unsynced_bytes_ += std::ssize(bytes);
    for (auto row = place.row; !bytes.empty();) {
      const auto i = row / box.extent[1];
      const auto j = row % box.extent[1];
      const auto rows = std::min(box.extent[1] - j, std::ssize(bytes) / row_bytes_);
      const auto grid_row = (box.origin[0] + i) * grid_[1] + box.origin[1] + j;
      file_.write(place.offset + grid_row * row_bytes_, bytes.first(rows * row_bytes_));
      bytes = bytes.subspan(rows * row_bytes_);
      row += rows;
    }
    if (unsynced_bytes_ >= kBytesBetweenSyncs) {
      file_.sync();
      unsynced_bytes_ = 0;
    }
    after_piece_();
  }

  void fetch(int rank, const Place& place, std::int64_t bytes) {
    if (wanted_bytes_ + bytes > kPieceBytes) flush();
    wanted_bytes_ += bytes;
    wanted_.push_back({rank, std::vector<std::byte>(bytes)});
    places_.push_back(place);
  }

  void flush() {
    team_.receive(wanted_);
    for (std::size_t i = 0; i < wanted_.size(); ++i) write(places_[i], wanted_[i].bytes);
    wanted_.clear();
    places_.clear();
    wanted_bytes_ = 0;
  }

 private:
  const Team& team_;
  const File& file_;
  Index3 grid_;
  std::int64_t row_bytes_;
  std::function<void()> after_piece_;
  std::vector<Team::Incoming> wanted_;
  std::vector<Place> places_;
  std::int64_t wanted_bytes_ = 0;
  std::int64_t unsynced_bytes_ = 0;
};

}  // namespace

FieldWriter::FieldWriter(const Team& team, const OutputFolder* folder, const Problem& problem,
                         const sbx::Decomposition& decomposition, sbx::Run& run)
    : team_(team), folder_(folder), problem_(problem), decomposition_(decomposition), run_(run) {}

template <class T>
void FieldWriter::write_state(std::int64_t step, std::span<const T> u,
                              std::span<const T> u_previous) const {
  const auto& grid = problem_.grid;
  const std::int64_t row_bytes = grid[2] * sizeof(T);
  const std::array levels{std::as_bytes(u), std::as_bytes(u_previous)};
  if (folder_ == nullptr) {
    for (const auto level : levels) {
      for_each_piece(decomposition_.home(team_.rank()), row_bytes, [&](auto row, auto rows) {
        // A save under way needs every rank, and a large snapshot outlasts its deadline.
        team_.send_to_root(level.subspan(row * row_bytes, rows * row_bytes),
                           [this] { run_.progress(); });
      });
    }
    return;
  }
  const auto name = state_name(step);
  const auto header = npy_header(sizeof(T), {2, grid[0], grid[1], grid[2]});
  const auto file = File::create(folder_->staged(name));
  file.write(0, std::as_bytes(std::span(header)));
  Collector collector(team_, file, grid, row_bytes, [this] { run_.still_working(); });
  for (int rank = 0; rank < team_.size(); ++rank) {
    const auto box = decomposition_.home(rank);
    for (const int level : {0, 1}) {
      const std::int64_t offset = header.size() + level * sbx::volume(grid) * sizeof(T);
      for_each_piece(box, row_bytes, [&](auto row, auto rows) {
        if (rank != 0) return collector.fetch(rank, {offset, box, row}, rows * row_bytes);
        collector.write({offset, box, row},
                        levels[level].subspan(row * row_bytes, rows * row_bytes));
      });
    }
  }
  collector.flush();
  folder_->publish(name);
}

void FieldWriter::set_aside_other_states(std::span<const std::int64_t> steps) const {
  if (folder_ == nullptr) return;
  std::set<std::string> own;
  for (const auto step : steps) own.insert(state_name(step));
  const auto moved = folder_->set_aside([&](const std::string& name) {
    return name.starts_with("state_") && name.ends_with(".npy") && !own.contains(name);
  });
  if (moved == 0) return;
  fmt::print("snapshots that are not this run's are now in {}/ of --out: {}\n",
             OutputFolder::kSuperseded, moved);
}

std::int64_t FieldWriter::slice_stride(int axis) const {
  return (problem_.grid[axis] - 1) / kMaxSliceNodes + 1;
}

std::int64_t FieldWriter::slice_y() const {
  return problem_.sources.empty() ? problem_.grid[1] / 2 : problem_.sources.front().node[1];
}

template <class T>
void FieldWriter::write_slice(std::span<const T> u, std::span<const T> c2_dt2) const {
  const auto nx = (problem_.grid[0] - 1) / slice_stride(0) + 1;
  const auto nz = (problem_.grid[2] - 1) / slice_stride(2) + 1;
  const std::int64_t column_bytes = nz * sizeof(double);
  // Where a box holds column `i` of the slice, or -1.
  const auto column_in = [&](const Box& box, std::int64_t i) {
    return offset_in(box, {i * slice_stride(0), slice_y(), 0});
  };
  std::vector<double> mine;
  for (std::int64_t i = 0; i < nx; ++i) {
    const auto at = column_in(decomposition_.home(team_.rank()), i);
    if (at < 0) continue;
    for (std::int64_t k = 0; k < nz; ++k) mine.push_back(u[at + k * slice_stride(2)]);
    for (std::int64_t k = 0; k < nz; ++k) {
      mine.push_back(std::sqrt(c2_dt2[at + k * slice_stride(2)]) / problem_.dt_s);
    }
  }
  const auto parts = team_.gather(std::as_bytes(std::span(mine)));
  if (folder_ == nullptr) return;

  const auto header = npy_header(sizeof(double), {2, nx, nz});
  const auto file = File::create(folder_->staged("slice.npy"));
  file.write(0, std::as_bytes(std::span(header)));
  for (int rank = 0; rank < team_.size(); ++rank) {
    const auto box = decomposition_.home(rank);
    std::span<const std::byte> rest = parts[rank];
    for (std::int64_t i = 0; !rest.empty(); ++i) {
      if (column_in(box, i) < 0) continue;
      for (const int plane : {0, 1}) {
        file.write(header.size() + (plane * nx + i) * column_bytes, rest.first(column_bytes));
        rest = rest.subspan(column_bytes);
      }
    }
  }
  folder_->publish("slice.npy");
}

template void FieldWriter::write_state(std::int64_t, std::span<const float>,
                                       std::span<const float>) const;
template void FieldWriter::write_state(std::int64_t, std::span<const double>,
                                       std::span<const double>) const;
template void FieldWriter::write_slice(std::span<const float>, std::span<const float>) const;
template void FieldWriter::write_slice(std::span<const double>, std::span<const double>) const;

}  // namespace wave
