#include "verify/colour_marks.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <optional>
#include <vector>

#include "base/square.hpp"

namespace sbx::run {
namespace {

using base::square;

constexpr std::int64_t kColours = 5;
constexpr std::uint64_t kSeed = 97;

/// Calls `work(place, node)` for each of a rank's `count` values that has the `colour`.
template <class Work>
void for_each_of_colour(const Part& part, std::int64_t count, std::int64_t colour,
                        const Work& work) {
  const auto& [origin, extent] = part.box;
  const auto index = [&](std::size_t axis, std::int64_t i) -> std::int64_t {
    return part.indices ? (*part.indices)[axis][i] : part.box.origin[axis] + i;
  };
  // The axes that have more than one node count 1, 2 and 3, from the last.
  const std::int64_t by_y = part.grid[2] > 1 ? 2 : 1;
  const std::int64_t by_x = by_y + (part.grid[1] > 1 ? 1 : 0);
  for (std::int64_t row = 0; row * extent[2] < count; ++row) {
    const std::int64_t x = index(0, row / extent[1]);
    const std::int64_t y = index(1, row % extent[1]);
    const std::int64_t line = (x * part.grid[1] + y) * part.grid[2];
    const std::int64_t wanted = (colour + (kColours - 1) * (by_x * x + by_y * y)) % kColours;
    if (part.indices) {
      for (std::int64_t i = 0; i < extent[2]; ++i) {
        if (index(2, i) % kColours == wanted) work(row * extent[2] + i, line + index(2, i));
      }
      continue;
    }
    for (auto i = (wanted + (kColours - 1) * origin[2]) % kColours; i < extent[2]; i += kColours)
      work(row * extent[2] + i, line + origin[2] + i);
  }
}

/// The nearest power of two, in a byte.
std::uint8_t exponent_of(double value) {
  return std::bit_cast<std::uint32_t>(static_cast<float>(1.5 * value)) >> 23;
}
double value_of(std::uint8_t exponent) {
  return std::bit_cast<float>(std::uint32_t{exponent} << 23);
}

class ColourProbes {
 public:
  ColourProbes(Trial& trial, const Recipe& recipe, std::span<const double> sizes,
               std::size_t probed)
      : trial_(&trial), recipe_(&recipe), sizes_(sizes), probed_(probed), arrays_(sizes.size()) {}

  bool mark(bool tries_star, Marks& marks, std::size_t first) {
    take_first_colour(tries_star);
    set_own_aside(0);
    for (std::int64_t colour = 1; colour < kColours; ++colour) {
      const StateCopy norms = trial_->copy_state();
      answer(colour, 1);
      set_own_aside(colour);
      norms.merge_with_state([](double a, double b) { return std::sqrt(a * a + b * b); });
    }
    mark_norms(marks, first);
    add_own();
    mark_norms(marks, first + 2);
    return is_sent_ ? by_star_ : tries_star;
  }

 private:
  struct Heard {
    /// By colour: the answers of its nodes to its own probe.
    std::vector<checkpoint::ScratchCopy> own;
    /// Each node's answer to the first colour times the round-off of that, and those set aside.
    std::vector<std::uint8_t> products;
    std::vector<std::uint8_t> own_products;
  };

  [[nodiscard]] bool is_marked(std::size_t array) const {
    return sizes_[array] > 0 && recipe_->outputs[array] == 0;
  }

  template <class Work>
  void for_each_marked(const Work& work) {
    trial_->state().for_each([&](auto values, std::size_t array) {
      if (is_marked(array)) work(values, trial_->state()[array], arrays_[array]);
    });
  }

  /// Leaves it in the state, per unit of the probe. No value of that is under half of the largest.
  void answer(std::int64_t colour, double size) {
    State& state = trial_->state();
    const double amplitude = size * recipe_->rungs.front();
    const auto probe = [&] {
      trial_->load_rest();
      state.visit(probed_, [&,
                            half = amplitude * sizes_[probed_] / 2]<class T>(std::span<T> values) {
        for_each_of_colour(state[probed_], std::ssize(values), colour, [=](auto place, auto node) {
          values[place] = static_cast<T>(half * weight_of(bits_at(kSeed, node)));
        });
      });
      trial_->step(recipe_->step);
    };
    exchange::Exchanger& exchanger = trial_->exchanger();
    const exchange::Traffic before = exchanger.traffic();
    is_sent_ ? trial_->by_short_route(by_star_, probe) : exchanger.expect_zeros(probe);
    bytes_sent_ = exchanger.traffic().bytes_sent - before.bytes_sent;
    state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
      const double unit = 1 / amplitude / sizes_[array];
      if (!is_marked(array)) return void(std::ranges::fill(values, 0));
      with_wide_vectors([=] {
        for (T& value : values) value = static_cast<T>(value * unit);
      });
    });
  }

  /// By array, how far the state is from `other`, in squares. The first colour's nodes are left
  /// out, since the round-off of their own values would hide the operator's.
  std::vector<double> distance_from(const StateCopy& other) {
    other.add_to_state(-1);
    std::vector<double> squares(arrays_.size());
    for_each_marked([&](auto values, const Part& part, Heard& heard) {
      for_each_of_colour(part, std::ssize(values), 0,
                         [&](auto i, auto /*node*/) { values[i] = 0; });
      double& sum = squares[&heard - arrays_.data()];
      for (const double value : values) sum += value * value;
    });
    trial_->subject().comm->start_all_reduce(std::span(squares), MPI_SUM).wait();
    return squares;
  }

  // The marks allow for the exact route's round-off, and a later start takes that route. So the
  // star serves only if it is about as near to an exact step as that step's twin is.
  void choose_route(const StateCopy& first, const StateCopy& twin) {
    twin.put_back();
    const auto own = distance_from(first);
    const auto exact_bytes = bytes_sent_;
    by_star_ = true;
    answer(0, kTwinSize);
    const auto across = distance_from(first);
    const comm::Communicator& comm = *trial_->subject().comm;
    // Exact blocks with many zeros are short too.
    by_star_ =
        comm.all_reduce(exact_bytes - 2 * bytes_sent_, MPI_SUM) > 0 &&
        comm.all(std::ranges::equal(across, own, [](double a, double b) { return a <= 2 * b; }));
    first.put_back();
  }

  void take_first_colour(bool tries_star) {
    answer(0, kTwinSize);
    is_sent_ = trial_->subject().comm->any(bytes_sent_ > 0);
    const StateCopy twin = trial_->copy_state();
    answer(0, 1);
    const StateCopy first = trial_->copy_state();
    if (tries_star && is_sent_) choose_route(first, twin);
    twin.merge_with_state(
        [](double a, double b) { return (std::abs(a) + std::abs(a - b)) * std::abs(a - b); });
    for_each_marked([](auto values, const Part& /*part*/, Heard& heard) {
      heard.products.resize(values.size());
      std::ranges::transform(values, heard.products.begin(),
                             [](double value) { return exponent_of(value); });
    });
    first.put_back();
  }

  void set_own_aside(std::int64_t colour) {
    for_each_marked([&]<class T>(std::span<T> values, const Part& part, Heard& heard) {
      std::vector<T> own;
      own.reserve(values.size() / (kColours - 1));
      for_each_of_colour(part, std::ssize(values), colour, [&](auto place, auto /*node*/) {
        own.push_back(std::exchange(values[place], 0));
        if (colour == 0) heard.own_products.push_back(std::exchange(heard.products[place], 0));
      });
      heard.own.push_back(
          trial_->subject().checkpointer->scratch_copy(std::as_bytes(std::span(own))));
    });
  }

  void add_own() {
    for_each_marked([&]<class T>(std::span<T> values, const Part& part, Heard& heard) {
      // A probed node's own value may cancel in its answer, while its round-off does not.
      const double least = &heard == &arrays_[probed_] ? square(0.2) : 0;
      auto product = heard.own_products.begin();
      std::vector<T> own;
      for (std::int64_t colour = 0; colour < kColours; ++colour) {
        own.resize(heard.own[colour].size() / sizeof(T));
        heard.own[colour].read(std::as_writable_bytes(std::span(own)));
        auto next = own.begin();
        for_each_of_colour(part, std::ssize(values), colour, [&](auto place, auto /*node*/) {
          const double others = values[place];
          const double itself = *next++;
          values[place] = static_cast<T>(std::sqrt(square(others) + square(itself) + least));
          if (colour == 0) heard.products[place] = *product++;
        });
      }
    });
  }

  // A norm moves by the sum of its terms' products with their round-off, over the norm. It is also
  // rounded each time that a term is added.
  void mark_norms(Marks& marks, std::size_t first) {
    const Subject& subject = trial_->subject();
    const double precision = subject.precision;
    const Tiling tiling(*subject.comm, *subject.state);
    // One draw at each node gives smaller norms than the four of a half.
    const auto terms = [&, floor = Levels::floor(precision / 2)](std::size_t array) {
      return [=, products = arrays_[array].products.data(), signs = MarkSigns(*recipe_, first)](
                 double norm, double weight, std::int64_t place) {
        const double squares = norm * norm + floor * floor;
        const double level = std::sqrt(std::sqrt(std::sqrt(squares)));
        const double noise = level / (Levels::kRoot * squares) *
                             std::sqrt(kColours * square(value_of(products[place])) +
                                       square(precision * norm * norm) / 2);
        return std::array{signs.on(weight) * level, level, level * level, noise * noise, noise};
      };
    };
    const auto is_wanted = [this](std::size_t array) { return is_marked(array); };
    for (std::size_t tile = 0; const auto& sums : tiling.sum_by_array<5>(is_wanted, terms)) {
      const Levels levels{sums[0], sums[1], sums[2], sums[3], sums[4]};
      levels.put(marks, tile++, first, kLastDigit);
    }
  }

  Trial* trial_;
  const Recipe* recipe_;
  std::span<const double> sizes_;
  std::size_t probed_;
  std::vector<Heard> arrays_;
  bool by_star_ = false;
  std::int64_t bytes_sent_ = 0;  ///< By the last probe.
  bool is_sent_ = false;         ///< An earlier time level, for one, reaches no exchange.
};

}  // namespace

bool mark_by_colours(Trial& trial, const Recipe& recipe, std::span<const double> sizes,
                     std::size_t probed, bool tries_star, Marks& marks, std::size_t first) {
  return ColourProbes(trial, recipe, sizes, probed).mark(tries_star, marks, first);
}

}  // namespace sbx::run
