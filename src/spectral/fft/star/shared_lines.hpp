// A star's lines take up to seconds to work out, and are the same on every rank. So one rank makes
// them, and the nodes keep them for a restart.
#pragma once

#include <array>

#include "comm/communicator.hpp"
#include "spectral/fft/star/line.hpp"
#include "spectral/fft/star/symbols.hpp"

namespace sbx::spectral::star {

/// Collective. Along x and along y. All ranks get the same bits, whatever their CPUs.
template <class R>
std::array<Line<R>, 2> shared_lines(const comm::Communicator& comm, const Symbols<R>& symbols,
                                    const Mesh& mesh, double cut);

}  // namespace sbx::spectral::star
