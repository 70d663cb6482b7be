// The arrays of one checkpoint, straight from the files of its stores.
#pragma once

#include <map>

#include "codec/field/frames.hpp"
#include "sbx/reader.hpp"
#include "store/catalog.hpp"

namespace sbx::series {

class Arrays {
 public:
  /// Both must outlive it.
  Arrays(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest);

  const std::vector<StoredArray>& all() const { return all_; }
  /// The first if `name` is empty. Throws `Exit::bad_input` if there is none.
  const StoredArray& named(const std::string& name) const;
  /// Those of the frame's pieces.
  std::vector<Box> boxes(const std::string& name, std::int64_t frame) const;

  /// What storing has added to these frames of a series, in its norm. It may read their pieces.
  double bound_of(const StoredArray& series) const;

  /// Throws `Exit::halted` if a piece has no good copy.
  template <class T>
  void read(const std::string& name, std::int64_t frame, const Box& box, std::span<T> values);

 private:
  struct Location {
    const checkpoint::PieceSet* set = nullptr;
    std::size_t item = 0;
    std::int64_t number = 0;  ///< Of the frame in the set.
  };

  Location locate(const std::string& name, std::int64_t frame) const;
  /// `box` and `values` count reals.
  template <class T>
  void decode(const Location& location, const Box& box, std::span<T> values);

  const checkpoint::Catalog* catalog_;
  const checkpoint::Manifest* manifest_;
  std::vector<StoredArray> all_;
  std::vector<std::map<std::int64_t, Location>> locations_;  ///< For each of `all_`, by frame.
  const checkpoint::PieceSet* open_ = nullptr;
  std::map<int, codec::FramesDecoder> decoders_;  ///< Of the pieces of `open_` that were read last.
};

/// As opposed to what sbx keeps for itself, which the tools do not show.
inline bool is_the_clients(const checkpoint::Item& item) { return !item.name.starts_with("sbx."); }
/// An empty box may lie anywhere.
bool lies_in(const Box& box, const Index3& grid);
/// What is wrong with an array of `size` values over `box`, if anything.
std::string complaint_of_box(const checkpoint::Item& item, const Box& box, std::size_t size);
Error no_such_frame(const std::string& name, std::int64_t step,
                    const std::vector<std::int64_t>& steps);
Error lost_frame(const std::string& name, std::int64_t step);

}  // namespace sbx::series
