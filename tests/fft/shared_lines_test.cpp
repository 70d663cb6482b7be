#include "spectral/fft/star/shared_lines.hpp"

#include <gtest/gtest.h>

#include "../run/job_starts.hpp"
#include "base/serial.hpp"

namespace sbx::spectral::star {
namespace {

using Serial = base::Serial<base::Integers::fixed>;

// Each case differs from the last in one thing, and the nodes have kept all earlier ones.
TEST(SharedLines, AreThoseThatARankWouldMakeWhateverTheNodesKeep) {
  const comm::Communicator comm(MPI_COMM_WORLD);
  test::JobStarts job;
  for (const bool is_on_spare : {false, false, comm.rank() == 0, comm.rank() == 1}) {
    job.next(is_on_spare);
    Mesh mesh{{{{{0, 20}, {20, 20}}, {{0, 16}, {16, 16}, {32, 16}}}}, {}};
    Domain domain{{40, 48, 16}, {1, 1, 1}, {}};
    std::vector<FftTerm> terms = symbols::laplacian();
    double cut = 1e-9;
    const auto check = [&] {
      const Symbols<float> all(terms, domain, true, cut);
      const auto lines = shared_lines(comm, all, mesh, cut);
      for (const int axis : {kX, kY}) {
        const Line<float> own(all.convolutions(axis), mesh.cuts.at(axis), cut);
        EXPECT_TRUE(Serial::to_bytes(lines.at(axis)) == Serial::to_bytes(own));
      }
    };
    check();
    mesh.cuts[kY] = {{0, 16}, {16, 15}, {31, 17}};
    check();
    cut = 1e-8;
    check();
    terms = symbols::laplacian(0.3);
    check();
    domain.spacing[kX] = 2;
    check();
    terms[0].symbol.shift_cells[kX] = 0.5;
    check();
  }
}

}  // namespace
}  // namespace sbx::spectral::star
