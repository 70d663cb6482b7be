// Tells whether a call's values go on from those of the step before. A table that takes a field's
// place does not, and must arrive exactly. See journal/bugs/repeated-tables.md.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <span>

#include "exchange/takeover/calls.hpp"

namespace sbx::exchange {

enum class Course : std::uint8_t {
  steady,   ///< The values go on from the last, as usual.
  broken,   ///< They usually do, and these do not.
  unsteady  ///< They seldom do, so a table would not show.
};

/// Sums of the values that this rank sends, with random signs. They keep distances, roughly.
using Sketch = std::array<double, 32>;
Sketch sketch_of(const AllToAll& call);
Sketch sketch_of(const Swap& call);

/// For a place's last four calls, the latest first: the squares of the change, and of the values.
/// They may be summed over ranks.
using Changes = std::array<double, 8>;
Course course_of(std::span<const double> changes);

class Continuity {
 public:
  /// A call may go on from any place of its `kind`, since an extra call moves all later ones.
  Changes note(std::uint64_t kind, std::size_t place, const Sketch& sketch);

 private:
  struct Past {
    [[nodiscard]] Changes with(const Sketch& sketch) const;

    std::array<Sketch, 2> sketches{};  ///< Of two calls, since one may be a table's.
    Changes changes{};
    std::size_t calls = 0;
  };

  std::map<std::uint64_t, std::map<std::size_t, Past>> kinds_;
};

}  // namespace sbx::exchange
