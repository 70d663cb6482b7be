#pragma once

#include <mpi.h>

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <initializer_list>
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
Request start_sum(MPI_Comm comm, std::span<double> values);
Request start_max(MPI_Comm comm, std::span<int> values);

class Communicator;
class Tree;
struct JoinedSums;

/// A reduction that begins in one of two ways, which all ranks must choose alike.
class [[nodiscard]] Reduction {
 public:
  Reduction(const Communicator& comm, std::span<std::byte> values, MPI_Datatype type, MPI_Op op)
      : comm_(&comm), values_(values), type_(type), op_(op) {}

  /// At once, along sbx's own tree, which has few hops.
  void wait() &&;
  /// The same for several on one communicator, in the time of one.
  static void together(std::span<const Reduction> all);
  static void together(std::initializer_list<Reduction> all) { together(std::span(all)); }
  /// In the background. That is MPI's, which also moves while a rank is in the client's MPI calls.
  /// The values change only when the request is seen done; until then it may be dropped.
  operator Request() &&;  // NOLINT(*-explicit-constructor,*-explicit-conversions)

 private:
  friend class Deferral;

  const Communicator* comm_;
  std::span<std::byte> values_;
  MPI_Datatype type_;
  MPI_Op op_;
};

/// The ranks of `MPI_COMM_WORLD`.
int job_size();

/// A private duplicate of a communicator. MPI's errors on it become `Error`, and every call that
/// blocks does so in `wait_until`. One message holds less than 2 GiB. No message of one ever
/// reaches another: see shared_comm.hpp. Its tags are those below 256, and `kPartingTag`.
class Communicator {
 public:
  /// One that is not borrowed also has these tags, the first included.
  static constexpr int kFirstSpareTag = 512;
  static constexpr int kSpareTags = 4096;

  /// Collective.
  explicit Communicator(MPI_Comm parent);
  /// Collective, but it mostly sends nothing: it takes other tags on the duplicate that sbx has of
  /// `parent` already. All that share one must begin their background collectives in one order.
  static Communicator borrow(MPI_Comm parent);
  Communicator(Communicator&&) noexcept = default;
  Communicator& operator=(Communicator&&) noexcept = default;
  ~Communicator() = default;

  [[nodiscard]] MPI_Comm get() const { return shared_->comm; }
  /// The same on all its ranks, and that of no other communicator.
  [[nodiscard]] std::uint64_t id() const { return shared_->id + first_tag_; }
  [[nodiscard]] int rank() const { return rank_; }
  [[nodiscard]] int size() const { return size_; }
  /// That of short collectives. Whatever shares it needs no new links, and keeps these warm.
  [[nodiscard]] const Tree& tree() const;

  [[nodiscard]] Request send(std::span<const std::byte> bytes, int peer, int tag) const;
  /// Done only once the peer has begun to receive it.
  [[nodiscard]] Request send_synchronous(std::span<const std::byte> bytes, int peer, int tag) const;
  [[nodiscard]] Request receive(std::span<std::byte> bytes, int peer, int tag) const;
  /// The block of that shape which starts at `first`.
  [[nodiscard]] Request send(const std::byte* first, const Shape& shape, int peer, int tag) const;
  [[nodiscard]] Request receive(std::byte* first, const Shape& shape, int peer, int tag) const;
  [[nodiscard]] std::optional<Envelope> probe(int peer, int tag) const;

  /// Unreceived messages with `kPartingTag` then do not keep it from being freed.
  void allow_partings() const { shared_->has_partings = true; }

  void barrier() const;

  /// In place. Where the values arrive damaged, that throws `Exit::halted`.
  template <class T>
  Reduction start_all_reduce(std::span<T> values, MPI_Op op) const {
    return {*this, std::as_writable_bytes(values), datatype<T>(), op};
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
    spread(std::as_bytes(std::span(items)), root, [&](std::size_t bytes) {
      items.resize(bytes / sizeof(T));
      return std::as_writable_bytes(std::span(items));
    });
  }
  /// The root's `text`.
  [[nodiscard]] std::string broadcast(const std::string& text, int root) const;

  /// The `text` of the first rank that has any.
  [[nodiscard]] std::string first_of(const std::string& text) const;
  /// Throws `Exit::bad_input` on every rank with the first complaint that is not empty.
  void refuse_together(const std::string& complaint) const;
  [[nodiscard]] bool any(bool holds) const { return all_reduce(holds ? 1 : 0, MPI_MAX) > 0; }
  [[nodiscard]] bool all(bool holds) const { return !any(!holds); }
  /// Whether all ranks give one value.
  [[nodiscard]] bool is_same(std::uint64_t value) const;
  /// Throws `Exit::bad_input` with this `rule` unless all ranks give one value.
  void require_same(std::int64_t value, const std::string& rule) const;
  /// Not collective.
  [[nodiscard]] bool is_whole_job() const { return size() == job_size(); }

 private:
  friend class LateSum;
  friend class Reduction;
  friend std::vector<int> machine_of_each_rank(const Communicator& comm);

  explicit Communicator(std::shared_ptr<SharedComm> shared, int first_tag);

  [[nodiscard]] Envelope await(int peer, int tag) const;
  /// What MPI calls it.
  [[nodiscard]] int wire_tag(int tag) const;
  /// Calls `work` with the tag for a collective that blocks.
  template <class Work>
  auto with_next_tag(const Work& work) const;
  /// Each rank but the root gets `bytes` where `make_room` says.
  void spread(std::span<const std::byte> bytes, int root,
              const std::function<std::span<std::byte>(std::size_t bytes)>& make_room) const;
  void meet(MPI_Comm parent);
  /// Gives every rank `all`, of which each knows the part at its `offset`.
  void fill_in(std::span<const std::byte> mine, std::size_t offset, std::span<std::byte> all) const;

  std::shared_ptr<SharedComm> shared_;
  int first_tag_ = 0;
  static constexpr std::size_t kCollectiveTags = 255;
  mutable std::size_t collectives_ = 0;  ///< Those that block.
  mutable std::bitset<kCollectiveTags> unfinished_;
  int rank_ = 0;
  int size_ = 0;
  mutable std::shared_ptr<JoinedSums> unstarted_;
};

}  // namespace sbx::comm
