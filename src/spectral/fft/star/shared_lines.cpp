#include "spectral/fft/star/shared_lines.hpp"

#include <string>

#include "base/serial.hpp"
#include "comm/memo.hpp"
#include "sbx/version.hpp"

namespace sbx::spectral::star {
namespace {

using Serial = base::Serial<base::Integers::fixed>;

/// Of all that the lines follow from.
template <class R>
std::uint64_t digest_of(const Symbols<R>& symbols, const Mesh& mesh, double cut, int rank) {
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  const auto add = [&](const auto&... values) { (Serial::write(out, values), ...); };
  add(std::string(version()), sizeof(R), rank, cut, mesh.cuts);
  for (const int axis : {kX, kY}) {
    add(symbols.convolutions(axis).size());
    for (const auto& [profile, strength] : symbols.convolutions(axis)) {
      const auto& [slope, values, is_constant] = profile;
      add(slope.derivative, slope.shift_cells, values, is_constant, strength);
    }
  }
  return base::checksum(bytes);
}

}  // namespace

template <class R>
std::array<Line<R>, 2> shared_lines(const comm::Communicator& comm, const Symbols<R>& symbols,
                                    const Mesh& mesh, double cut) {
  using Lines = std::array<Line<R>, 2>;
  const auto make = [&] {
    std::vector<std::byte> bytes;
    if (comm.rank() == 0) {
      bytes = Serial::to_bytes(Lines{Line<R>(symbols.convolutions(kX), mesh.cuts[kX], cut),
                                     Line<R>(symbols.convolutions(kY), mesh.cuts[kY], cut)});
    }
    comm.broadcast(bytes, 0);
    return bytes;
  };
  const auto digest = digest_of(symbols, mesh, cut, comm.rank());
  auto lines = Serial::from_bytes<Lines>(comm::recall_or_take(comm, "lines", digest, make),
                                         "lines of a star");
  for (Line<R>& line : lines) line.make_room();
  return lines;
}

template std::array<Line<float>, 2> shared_lines(const comm::Communicator&, const Symbols<float>&,
                                                 const Mesh&, double);
template std::array<Line<double>, 2> shared_lines(const comm::Communicator&, const Symbols<double>&,
                                                  const Mesh&, double);

}  // namespace sbx::spectral::star
