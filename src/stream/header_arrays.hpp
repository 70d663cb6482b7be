// The arrays in a stream's header. A run that begins with a copy of its partner's field is given a
// later one at a resume, so its store keeps what its header was made from that field.
#pragma once

#include <string>
#include <vector>

#include "checkpoint/kept.hpp"
#include "stream/frame.hpp"

namespace sbx::stream {

/// Every call is collective. `records` are this rank's, of the header of that `stream`.
class HeaderArrays {
 public:
  explicit HeaderArrays(const comm::Communicator& comm) : comm_(&comm) {}

  /// This share's values `end` there in the records. Bytes that all ranks have alike are no array.
  void add(const Share& share, std::size_t end);
  void keep(checkpoint::Kept& kept, const std::string& stream, const Buffer& records) const;
  /// Replaces those that the store has in the same shape.
  void recall(checkpoint::Kept& kept, const std::string& stream, Buffer& records) const;

 private:
  struct Entry {
    Index3 grid{};  ///< These two count words along the last axis.
    Box box{};
    std::size_t first = 0;       ///< In the records.
    std::size_t word_bytes = 0;  ///< Each word is kept as a `float`.
  };

  [[nodiscard]] Field<float> field_of(const Entry& entry, const std::string& stream,
                                      std::span<float> values) const;

  const comm::Communicator* comm_;
  std::vector<Entry> entries_;
};

}  // namespace sbx::stream
