#pragma once

#include <mpi.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/checksum.hpp"
#include "comm/request.hpp"
#include "comm/shape.hpp"
#include "sbx/error.hpp"

namespace sbx::comm {

template <class T>
concept Plain = std::is_trivially_copyable_v<T>;

template <class T>
MPI_Datatype datatype() {
  if constexpr (std::is_same_v<T, double>) {
    return MPI_DOUBLE;
  } else if constexpr (std::is_same_v<T, int>) {
    return MPI_INT;
  } else if constexpr (std::is_same_v<T, std::int64_t>) {
    return MPI_INT64_T;
  } else {
    static_assert(std::is_same_v<T, std::uint64_t>);
    return MPI_UINT64_T;
  }
}

/// A message that has arrived and that no receive has taken yet.
struct Envelope {
  int source = 0;
  int tag = 0;
  std::int64_t bytes = 0;
};

/// In place, on a communicator of the client's, which must outlive the request.
Request start_sum(MPI_Comm comm, std::span<int> values);
Request start_max(MPI_Comm comm, std::span<int> values);

struct JoinedSums;

/// The ranks of `MPI_COMM_WORLD`.
int job_size();

/// A private duplicate of a communicator. MPI's errors on it become `Error`, and every call that
/// blocks does so in `wait_until`. One message holds less than 2 GiB. No message of one ever
/// reaches another: see shared_comm.hpp.
class Communicator {
 public:
  /// Collective.
  explicit Communicator(MPI_Comm parent);
  Communicator(Communicator&&) noexcept = default;
  Communicator& operator=(Communicator&&) noexcept = default;
  ~Communicator() = default;

  [[nodiscard]] MPI_Comm get() const { return shared_->comm; }
  /// The same on all its ranks, and that of no other communicator.
  [[nodiscard]] std::uint64_t id() const { return shared_->id; }
  [[nodiscard]] int rank() const { return rank_; }
  [[nodiscard]] int size() const { return size_; }

  [[nodiscard]] Request send(std::span<const std::byte> bytes, int peer, int tag) const;
  /// Done only once the peer has begun to receive it.
  [[nodiscard]] Request send_synchronous(std::span<const std::byte> bytes, int peer, int tag) const;
  [[nodiscard]] Request receive(std::span<std::byte> bytes, int peer, int tag) const;
  /// The block of that shape which starts at `first`.
  [[nodiscard]] Request send(const std::byte* first, const Shape& shape, int peer, int tag) const;
  [[nodiscard]] Request receive(std::byte* first, const Shape& shape, int peer, int tag) const;
  [[nodiscard]] std::optional<Envelope> probe(int peer = MPI_ANY_SOURCE,
                                              int tag = MPI_ANY_TAG) const;

  /// Unreceived messages with `kPartingTag` then do not keep it from being freed.
  void allow_partings() const { shared_->has_partings = true; }

  [[nodiscard]] Request start_barrier() const;
  void barrier() const;

  /// In place. `values` change only when the request is seen done; until then it may be dropped.
  /// Where they arrive damaged, that throws `Exit::halted`.
  template <class T>
  [[nodiscard]] Request start_all_reduce(std::span<T> values, MPI_Op op) const {
    return start_all_reduce(std::as_writable_bytes(values), datatype<T>(), op);
  }
  template <class T>
  [[nodiscard]] T all_reduce(T value, MPI_Op op) const {
    start_all_reduce(std::span<T>(&value, 1), op).wait();
    return value;
  }

  /// Every rank's value, in rank order.
  template <Plain T>
  [[nodiscard]] std::vector<T> all_gather(const T& value) const {
    std::vector<T> all(size_);
    fill_in(std::as_bytes(std::span(&value, 1)), rank_ * sizeof(T),
            std::as_writable_bytes(std::span(all)));
    return all;
  }

  /// The next message from `peer`, whatever its length.
  template <Plain T>
  [[nodiscard]] std::pair<int, std::vector<T>> receive_all(int peer, int tag) const {
    const Envelope envelope = await(peer, tag);
    std::vector<T> items(envelope.bytes / sizeof(T));
    receive(std::as_writable_bytes(std::span(items)), envelope.source, tag).wait();
    return {envelope.source, std::move(items)};
  }

  /// Makes `items` equal to the root's, or throws `Exit::halted` where they arrive damaged.
  template <Plain T>
  void broadcast(std::vector<T>& items, int root) const {
    std::array<std::uint64_t, 2> header{items.size(), 0};
    if (rank_ == root) header[1] = base::checksum(std::as_bytes(std::span(items)));
    broadcast_in_place(std::as_writable_bytes(std::span(header)), root);
    items.resize(header[0]);
    broadcast_in_place(std::as_writable_bytes(std::span(items)), root);
    if (base::checksum(std::as_bytes(std::span(items))) != header[1])
      throw Error(Exit::halted, "a broadcast was damaged on its way; check the network");
  }
  /// The root's `text`.
  [[nodiscard]] std::string broadcast(const std::string& text, int root) const;

  /// The `text` of the first rank that has any.
  [[nodiscard]] std::string first_of(const std::string& text) const;
  /// Throws `Exit::bad_input` on every rank with the first complaint that is not empty.
  void refuse_together(const std::string& complaint) const;
  [[nodiscard]] bool any(bool holds) const { return all_reduce(holds ? 1 : 0, MPI_MAX) > 0; }
  [[nodiscard]] bool all(bool holds) const { return !any(!holds); }
  /// Throws `Exit::bad_input` with this `rule` unless all ranks give one value.
  void require_same(std::int64_t value, const std::string& rule) const;
  /// Not collective.
  [[nodiscard]] bool is_whole_job() const { return size() == job_size(); }

 private:
  friend class LateSum;
  friend std::vector<int> machine_of_each_rank(const Communicator& comm);

  [[nodiscard]] Envelope await(int peer, int tag) const;
  Request start_all_reduce(std::span<std::byte> values, MPI_Datatype type, MPI_Op op) const;
  void broadcast_in_place(std::span<std::byte> bytes, int root) const;
  /// Gives every rank `all`, of which each knows the part at its `offset`.
  void fill_in(std::span<const std::byte> mine, std::size_t offset, std::span<std::byte> all) const;

  std::shared_ptr<SharedComm> shared_;
  int rank_ = 0;
  int size_ = 0;
  mutable std::shared_ptr<JoinedSums> unstarted_;
  mutable std::vector<int> machines_;  ///< Once they have been asked for.
};

}  // namespace sbx::comm
