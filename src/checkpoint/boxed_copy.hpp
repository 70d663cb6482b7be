#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "comm/communicator.hpp"
#include "sbx/state.hpp"

namespace sbx::checkpoint {

/// A store holds boxes. This is a field with `indices`, such as a spectrum, as it lies in them.
/// `gather` and `scatter` are collective. They throw `Exit::halted` if the network has damaged a
/// message, and `Exit::bad_input` unless the field is lossless and the ranks hold each node once.
class BoxedCopy {
 public:
  BoxedCopy() = default;
  BoxedCopy(const BoxedCopy&) = delete;
  BoxedCopy& operator=(const BoxedCopy&) = delete;
  virtual ~BoxedCopy() = default;

  /// Fills the copy from the client's array.
  virtual void gather() = 0;
  /// The other way.
  virtual void scatter() = 0;
  /// Gives the copy's memory back until it is next filled.
  virtual void release() = 0;
};

template <class T>
class BoxedField final : public BoxedCopy {
 public:
  /// Not collective, since ranks may protect their fields in any order.
  BoxedField(const comm::Communicator& comm, const Field<T>& scattered);

  /// The field that is stored. It is valid for as long as this lives.
  [[nodiscard]] Field<T> boxed();

  void gather() override;
  void scatter() override;
  void release() override;

 private:
  /// The values that go between two ranks: those at each combination of these offsets.
  using Selection = Indices;
  using Selections = std::vector<Selection>;

  /// Finds out what goes where, once.
  void connect();
  void move(std::span<const T> from, const Selections& sent, std::span<T> to,
            const Selections& received, int direction) const;
  std::span<T> client_values();
  std::span<T> copy() { return {copy_.get(), static_cast<std::size_t>(volume(box_.extent))}; }

  const comm::Communicator* comm_;
  Field<T> field_;
  Box box_;
  Selections in_client_;       ///< By how many places on the rank with their box is.
  Selections in_copy_;         ///< By how many places back the rank with their array is.
  std::unique_ptr<T[]> copy_;  // NOLINT(*-avoid-c-arrays): its pages are untouched until filled.
};

}  // namespace sbx::checkpoint
