// The client's protected memory, to sections of a piece and back.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <variant>
#include <vector>

#include "checkpoint/boxed_copy.hpp"
#include "checkpoint/measured_arrays.hpp"
#include "checkpoint/protocol/participant.hpp"
#include "checkpoint/spectra.hpp"
#include "codec/field/field_codec.hpp"
#include "comm/communicator.hpp"
#include "sbx/state.hpp"

namespace sbx::checkpoint {

class Items {
 public:
  /// Each has an entry for each item.
  struct Surveys {
    std::vector<double> floors;
    std::vector<double> kinetic_energies;
  };

  using Any = std::variant<Bytes, WavePair<float>, WavePair<double>, Field<float>, Field<double>>;

  /// `exact` overrules every bound that the client states.
  explicit Items(bool exact) : exact_(exact) {}
  /// One item, lossless.
  explicit Items(Any item);

  /// Throws `Exit::bad_input` if its arrays do not fit its box, or its name is taken.
  void add(Any item);
  template <class T>
  void add(const std::shared_ptr<BoxedField<T>>& copy) {
    add(copy->boxed());
    boxed_copies_[wants_.items.back().name] = copy;
  }
  /// Puts the items in this order, and any others after them.
  void arrange(const std::vector<Item>& order);
  const Wants& wants() const { return wants_; }
  /// Those that `encode` writes: all but bytes that are only loaded.
  std::vector<Item> saved() const;
  /// Of this rank's arrays.
  std::int64_t raw_bytes() const;

  /// Where a field's values are now. Empty for any other item.
  Reals values_of(std::size_t item) const;

  /// A field with indices is saved and loaded through a copy over a box. These two are collective.
  /// The first makes the call while those are filled, and the second copies them back.
  void with_boxed_copies(const std::function<void()>& call);
  void scatter_boxed_copies() const;

  /// Call it once the run is restored.
  void begin();
  void set_shares_spent(std::int64_t shares) { shares_spent_ = shares; }
  /// Finds the arrays that have moved, and checks their sizes again.
  void relocate();
  /// The same, and it takes their values along. Loaded bytes may say which buffer is which.
  void relocate_with_values();
  void make_exact(const std::string& name) { exact_names_.insert(name); }
  MeasuredArrays& measured_arrays() { return measured_; }
  /// That lossless field is no state, so it is saved whatever it holds, and no test rounds it.
  void note_image(const std::string& name) { images_.insert(name); }
  /// The client's energy for one unit of the items' own.
  void set_unit(double unit) { unit_ = unit; }

  /// For each item, a lower bound on its energy or squared norm; NaN if a value is not finite.
  /// Add those floors up over the ranks.
  Surveys survey() const;
  /// Their sum over the items whose error the run pays for.
  double energy_floor(std::span<const double> floors) const;
  /// Codes straight from the client's memory, so no raw copy is ever held. The floors are the sums.
  /// `error_energy`, and the errors in the result, are in the client's units. With none, all
  /// items are exact, whatever their own bounds.
  Coded encode(const Surveys& surveys, std::optional<double> error_energy) const;
  /// Leaves the arrays as a save and a restore would. Returns this rank's part of the error energy
  /// in those that have any.
  double round_trip(std::span<const double> floors, double error_energy) const;

  /// Writes what overlaps this rank's boxes. Bytes go only to the `heir` of the piece.
  void load(const std::vector<Item>& stored, const Sections& sections, bool heir) const;

  /// After `load`. Whether this rank has the boxes of the piece whose heir it is.
  bool has_boxes_of(const std::vector<Item>& stored) const;

  /// Collective, after `load`. The least bound under which a save could have left the field of this
  /// name so far off, in the norm that it has now. 0 unless it has a bound of its own.
  double least_bound(const comm::Communicator& comm, const std::string& name,
                     double max_error) const;

  /// Two numbers for each item, to add up over the ranks for `check_energy`.
  std::vector<double> energy_sums() const;
  /// Complains unless each loaded wave pair has the kinetic energy that was saved, within its
  /// bound. That part of the energy needs no derivative, so any ranks can sum it.
  std::string check_energy(std::span<const double> sums, const std::vector<Item>& stored,
                           const Summary& saved) const;
  /// Of any wave pair on this rank, since `begin`.
  bool has_medium_changed() const;

 private:
  /// Null unless the field is rounded by what was measured.
  const MeasuredArray* measured(const std::string& name) const;
  bool is_exact(const std::string& name) const;
  /// What each item's squared error may be, over the whole grid.
  std::vector<double> limits(std::span<const double> floors, double error_energy) const;
  /// By the name of each group's leader. Each error is raised for the others that go with it.
  using TiesByLeader = std::map<std::string, codec::Ties>;
  TiesByLeader encode_ties(std::span<const double> limits) const;
  template <class Array>
  codec::EncodedField encode_array(Array array, double limit, const TiesByLeader& ties,
                                   bool exact = false) const;

  bool exact_;
  std::set<std::string> exact_names_;
  MeasuredArrays measured_;
  std::set<std::string> images_;
  double unit_ = 1;
  std::vector<Any> items_;
  std::vector<std::shared_ptr<void>> own_weights_;
  Wants wants_;
  /// This rank's part in the squared error of each stream that was loaded, by its item and origin.
  /// Copies share it, since a session loads through one.
  using Errors = std::map<std::string, std::map<Index3, double>>;
  std::shared_ptr<Errors> loaded_errors_ = std::make_shared<Errors>();
  using Boxes = std::map<std::string, Box>;
  std::shared_ptr<Boxes> inherited_boxes_ = std::make_shared<Boxes>();
  std::map<std::string, std::shared_ptr<BoxedCopy>> boxed_copies_;
  std::int64_t shares_spent_ = 0;
  std::map<std::string, std::uint64_t> media_;  ///< Digests of each pair's `c2_dt2` at `begin`.
};

}  // namespace sbx::checkpoint
