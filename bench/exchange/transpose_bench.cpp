// Times a slab transpose and its return, uncompressed: through sbx, and through MPI_Alltoallv.
// usage: transpose_bench X Y Z STEPS
#include <fmt/format.h>
#include <mpi.h>

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "exchange/exchanger.hpp"
#include "exchange/layout/chunks.hpp"

namespace {

using sbx::Block;
using Values = std::vector<float>;

/// A careful solver's transpose: it packs only the side whose blocks are not already in one piece.
class MpiTranspose {
 public:
  MpiTranspose(const sbx::Layout& layout, int ranks)
      : send_(layout.send, ranks), receive_(layout.receive, ranks) {}

  void exchange(Values& from, Values& to) {
    for (const auto& [block, packed] : send_.copies) copy(from, block, send_.buffer, packed);
    MPI_Alltoallv(send_.data(from), send_.counts.data(), send_.offsets.data(), MPI_FLOAT,
                  receive_.data(to), receive_.counts.data(), receive_.offsets.data(), MPI_FLOAT,
                  MPI_COMM_WORLD);
    for (const auto& [block, packed] : receive_.copies) copy(receive_.buffer, packed, to, block);
  }

 private:
  struct Side {
    Side(const std::vector<Block>& blocks, int ranks) : counts(ranks), offsets(ranks) {
      bool in_place = true;
      int total = 0;
      for (const Block& block : blocks) {
        Block packed = sbx::exchange::dense(block);
        packed.offset = offsets[block.peer] = total;
        total += counts[block.peer] = static_cast<int>(sbx::volume(block.extent));
        in_place = in_place && block.stride == packed.stride && block.offset == packed.offset;
        copies.emplace_back(block, packed);
      }
      if (in_place) copies.clear();
      buffer.resize(in_place ? 0 : total);
    }
    float* data(Values& array) { return copies.empty() ? array.data() : buffer.data(); }

    std::vector<int> counts;
    std::vector<int> offsets;
    std::vector<std::pair<Block, Block>> copies;
    Values buffer;
  };

  static void copy(const Values& from, const Block& source, Values& to, const Block& target) {
    sbx::exchange::copy_block(reinterpret_cast<const std::byte*>(from.data()), source,
                              reinterpret_cast<std::byte*>(to.data()), target, sizeof(float));
  }

  Side send_;
  Side receive_;
};

sbx::Box slab(const sbx::Index3& grid, int axis, int rank, int ranks) {
  sbx::Box box{{}, grid};
  box.origin[axis] = grid[axis] * rank / ranks;
  box.extent[axis] = grid[axis] * (rank + 1) / ranks - box.origin[axis];
  return box;
}

/// Adds each step's milliseconds to `times`.
void time_steps(int steps, const std::function<void()>& step, std::vector<double>& times) {
  step();
  for (int i = 0; i < steps; ++i) {
    const double start = MPI_Wtime();
    step();
    times.push_back(1e3 * (MPI_Wtime() - start));
  }
}

std::string summary(std::vector<double> times) {
  std::ranges::sort(times);
  return fmt::format("median {:.2f} ms, worst {:.2f}", times[times.size() / 2], times.back());
}

void compare(const sbx::Index3& grid, int steps) {
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const sbx::Box row_box = slab(grid, 0, rank, ranks);
  const sbx::Box column_box = slab(grid, 1, rank, ranks);
  Values rows(sbx::volume(row_box.extent), 1);
  Values columns(sbx::volume(column_box.extent));
  const sbx::Layout layout = sbx::transpose(MPI_COMM_WORLD, row_box, column_box);

  sbx::exchange::Exchanger exchanger(MPI_COMM_WORLD, {.compress = sbx::Compress::off});
  auto out = exchanger.plan<float>(layout);
  auto back = exchanger.plan<float>(sbx::reverse(layout));
  MpiTranspose mpi_out(layout, ranks);
  MpiTranspose mpi_back(sbx::reverse(layout), ranks);
  const auto there_and_back = [&](auto& first, auto& second) {
    return [&] {
      first.exchange(rows, columns);
      second.exchange(columns, rows);
    };
  };

  std::vector<double> ours;
  std::vector<double> theirs;
  for (int turn = 0; turn < 3; ++turn) {
    time_steps(steps, there_and_back(out, back), ours);
    time_steps(steps, there_and_back(mpi_out, mpi_back), theirs);
  }
  const auto usage = exchanger.take_traffic();
  if (rank != 0) return;
  fmt::print("{:.3f} MB a step leave rank 0's machine from it | sbx: {} | MPI_Alltoallv: {}\n",
             1e-6 * static_cast<double>(usage.bytes_raw) / static_cast<double>(3 * (steps + 1)),
             summary(ours), summary(theirs));
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) {
    fmt::print(stderr, "usage: transpose_bench X Y Z STEPS\n");
    return 2;
  }
  MPI_Init(&argc, &argv);
  compare({std::stoll(argv[1]), std::stoll(argv[2]), std::stoll(argv[3])}, std::stoi(argv[4]));
  MPI_Finalize();
}
