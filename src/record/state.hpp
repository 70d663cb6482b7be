// The protected arrays, as one vector that can be filled, scaled, compared and put aside.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "checkpoint/checkpointer.hpp"
#include "checkpoint/halo.hpp"
#include "comm/communicator.hpp"
#include "record/sketch.hpp"
#include "record/wide_vectors.hpp"
#include "sbx/state.hpp"

namespace sbx::run {

/// How a checkpoint may round an array.
enum class Rounding : std::uint8_t { never, by_the_budget, by_its_own_bound };

struct Part {
  std::string item;  ///< A wave pair is one item of two parts.
  std::variant<Array<float>, Array<double>> array;
  Index3 grid{};
  Box box{};
  Rounding rounding = Rounding::never;
  bool has_zero_weights = false;
  std::optional<Indices> indices{};  ///< If it has any, `box` gives only its extent.
  Halo halo{};
  bool constant = false;   ///< No step changes it, as with a model. Arithmetic leaves it alone.
  std::size_t number = 0;  ///< How many were protected before it.
};

/// Of the arrays, and so of every list that has an entry for each. Probes depend on it too.
enum class Order : std::uint8_t {
  by_name,
  as_protected,  ///< That of the records which 0.2 wrote.
};

/// A NaN with a payload of sbx's.
float erased_ghost();
bool is_erased_ghost(double value);

/// The calls that return a total are collective.
class State {
 public:
  explicit State(const comm::Communicator& comm) : comm_(&comm) {}

  /// Leaves the arrays in the order of their names.
  void add(Part part);
  void arrange(Order order);
  [[nodiscard]] std::size_t size() const { return parts_.size(); }
  [[nodiscard]] Part& operator[](std::size_t array) { return parts_[array]; }

  /// Calls `work(values)` with the array where it is now. One with a halo is copied without it,
  /// and back afterwards, so `values` must not outlive the call, and the solver sees a change only
  /// after it.
  template <class Work>
  decltype(auto) visit(std::size_t array, const Work& work) {
    return std::visit(
        [&]<class T>(Array<T>& values) -> decltype(auto) {
          values.relocate();
          const Part& part = parts_[array];
          const checkpoint::Interior<T> inner(values, part.box.extent, part.halo,
                                              checkpoint::CopyBack::yes);
          return work(inner.values());
        },
        parts_[array].array);
  }
  /// Calls `work(values, array)` for each array that is not constant.
  template <class Work>
  void for_each(const Work& work) {
    for (std::size_t array = 0; array < size(); ++array) {
      if (!parts_[array].constant) visit(array, [&](auto values) { work(values, array); });
    }
  }

  [[nodiscard]] bool has_halo() const;
  /// This rank's ghost cells, of one array and of each.
  [[nodiscard]] std::vector<std::byte> ghosts(std::size_t array);
  [[nodiscard]] std::vector<std::vector<std::byte>> ghosts();
  void set_ghosts(std::size_t array, std::span<const std::byte> ghosts);
  void note_first_ghosts();
  /// Each that differs from what it was at the first call of these two becomes `erased_ghost`.
  void erase_changed_ghosts();
  /// Throws `Exit::bad_input` if such a NaN has got into this rank's boxes. Not collective.
  void require_no_stale_ghosts();
  /// Where the array is now, with its ghost cells.
  [[nodiscard]] std::span<std::byte> memory(std::size_t array);
  /// Keeps that memory alive, if the client has said how. Null if not.
  [[nodiscard]] std::shared_ptr<void> hold(std::size_t array);
  [[nodiscard]] std::vector<std::span<std::byte>> memories();
  /// A refusal if two of this rank's arrays share memory, or nothing.
  [[nodiscard]] std::string why_entangled();

  void set_zero();
  void scale(double factor);
  /// Adds noise that is uniform within each array's size, and the same on any number of ranks.
  void add_white(std::span<const double> sizes, std::uint64_t seed);

  [[nodiscard]] std::int64_t bytes();
  /// Of this rank's values, for each array and for all. Ghost cells are left out.
  [[nodiscard]] std::uint64_t digest(std::size_t array);
  [[nodiscard]] std::vector<std::uint64_t> digests();
  [[nodiscard]] std::uint64_t digest() { return digest_of(digests()); }
  [[nodiscard]] static std::uint64_t digest_of(std::span<const std::uint64_t> digests);
  /// Of this rank's place and boxes.
  [[nodiscard]] std::uint64_t layout() const;
  /// This rank's values, without the constants, as the same `layout` had them.
  void load(std::span<const std::byte> saved);
  [[nodiscard]] Sketch sketch();
  /// Of each array's absolute values, over all ranks. 0 for a constant.
  [[nodiscard]] std::vector<double> largest();
  [[nodiscard]] bool at_rest();
  /// For each face of the grid, the mean square in its outer planes over that in the whole. Arrays
  /// count by their `sizes`, and not at all with a share of 0. A thin axis gives 0.
  using Faces = std::array<double, 6>;
  [[nodiscard]] Faces loudness_at_faces(std::span<const double> shares,
                                        std::span<const double> sizes);
  /// This rank's highest `weight * sum(value^2)` among the arrays.
  [[nodiscard]] double highest_squares(std::span<const double> weights);

 private:
  const comm::Communicator* comm_;
  std::vector<Part> parts_;
  std::vector<std::vector<std::byte>> first_ghosts_;  ///< In the order of protection.
};

/// A copy of the state that takes little memory, since most of it waits in the store.
class StateCopy {
 public:
  StateCopy(State& state, checkpoint::Checkpointer& checkpointer);

  /// For a copy that was made before the restore, when there was no store to wait in.
  /// One that `lasts` for the run gets spares on other machines. Collective.
  void move_to_disk(bool lasts);

  /// Throws `Exit::bad_input` if two arrays have come to share memory, and differ in this copy.
  /// Both are collective if it has spares.
  void put_back() const;
  void put_back(std::size_t array) const;
  void add_to_state(double factor) const;
  /// Each of the state's values becomes `merge(value, copied)`.
  template <class Merge>
  void merge_with_state(const Merge& merge) const {
    state_->for_each([&]<class T>(std::span<T> values, std::size_t array) {
      copy_of(array).read_parts([&](std::span<const std::byte> part, std::size_t offset) {
        const std::span copy(reinterpret_cast<const T*>(part.data()), part.size() / sizeof(T));
        const auto own = values.subspan(offset / sizeof(T), copy.size());
        with_wide_vectors([=] {
          for (std::size_t i = 0; i < own.size(); ++i)
            own[i] = static_cast<T>(merge(double{own[i]}, double{copy[i]}));
        });
      });
    });
  }

  /// A solver may move on to new arrays and leave sbx's values in the old ones, which the program
  /// may still use. This holds on to the present ones until `give_back`.
  void hold_places();
  /// Copies the ghost cells until then.
  void hold_ghosts();
  /// Whether one of them now serves as another array of the state.
  [[nodiscard]] bool is_displaced() const;
  /// Whether one of them is still an array of the state.
  [[nodiscard]] bool is_in_use() const;
  /// Fills those that the solver has left behind from this copy, and puts the ghosts back.
  void give_back();

 private:
  struct Buffer {
    std::size_t number = 0;  ///< Of its part.
    std::span<std::byte> memory;
    std::shared_ptr<void> holder;
  };

  [[nodiscard]] const checkpoint::ScratchCopy& copy_of(std::size_t array) const {
    return *copies_[(*state_)[array].number];
  }

  [[nodiscard]] std::vector<const checkpoint::ScratchCopy*> all_copies() const;
  void fill(const Buffer& place) const;

  State* state_;
  checkpoint::Checkpointer* checkpointer_;
  std::vector<std::unique_ptr<checkpoint::ScratchCopy>> copies_;  ///< In the order of protection.
  std::unique_ptr<checkpoint::Spares> spares_;
  std::vector<Buffer> places_;
  /// In the order of protection. `put_back` leaves them out, as a restore does, so that the checks
  /// see a step that reads stale ones.
  std::vector<std::vector<std::byte>> ghosts_;
};

}  // namespace sbx::run
