#include "checkpoint/boxed_copy.hpp"

#include <algorithm>
#include <array>

#include "base/checksum.hpp"
#include "sbx/error.hpp"

namespace sbx::checkpoint {
namespace {

/// Messages around the ring of ranks, each with its checksum.
class Ring {
 public:
  explicit Ring(const comm::Communicator& comm) : comm_(&comm) {}

  /// Sends to the rank `shift` places on, and returns what the one as far back has sent.
  template <class T>
  std::vector<T> pass_on(const std::vector<T>& items, int shift) {
    if (shift == 0) return items;
    const auto rank_at = [&](int places) {
      return (comm_->rank() + comm_->size() + places) % comm_->size();
    };
    const std::array checksum{base::checksum(std::as_bytes(std::span(items)))};
    auto sending = comm_->send(std::as_bytes(std::span(items)), rank_at(shift), 0);
    auto vouching = comm_->send(std::as_bytes(std::span(checksum)), rank_at(shift), 1);
    auto received = comm_->receive_all<T>(rank_at(-shift), 0).second;
    const auto expected = comm_->receive_all<std::uint64_t>(rank_at(-shift), 1).second;
    sending.wait();
    vouching.wait();
    is_damaged_ |= expected != std::vector{base::checksum(std::as_bytes(std::span(received)))};
    return received;
  }

  /// Collective.
  void require_no_damage(const std::string& name) const {
    if (comm_->all_reduce(is_damaged_ ? 1 : 0, MPI_MAX) == 0) return;
    throw Error(Exit::halted,
                name + " was damaged on its way between two ranks; check the network");
  }

 private:
  const comm::Communicator* comm_;
  bool is_damaged_ = false;
};

/// Pencils along z, so that a complex value stays whole.
Box box_of(const Index3& grid, int rank, int ranks) {
  std::array<int, 2> parts{};
  MPI_Dims_create(ranks, 2, parts.data());
  if (std::min(grid[0], grid[1]) == 1) parts = {ranks, 1};
  if (grid[1] > grid[0]) std::swap(parts[0], parts[1]);
  const std::array place{rank / parts[1], rank % parts[1]};
  Box box{{}, grid};
  for (std::size_t axis = 0; axis < 2; ++axis) {
    box.origin[axis] = grid[axis] * place[axis] / parts[axis];
    box.extent[axis] = grid[axis] * (place[axis] + 1) / parts[axis] - box.origin[axis];
  }
  return box;
}

void for_each_offset(const auto& selection, const auto& work) {
  for (const auto x : selection[0]) {
    for (const auto y : selection[1]) {
      for (const auto z : selection[2]) work(x + y + z);
    }
  }
}

}  // namespace

template <class T>
BoxedField<T>::BoxedField(const comm::Communicator& comm, const Field<T>& scattered)
    : comm_(&comm), field_(scattered), box_(box_of(field_.grid, comm.rank(), comm.size())) {
  if (field_.halo != Halo{})
    throw Error(Exit::bad_input, field_.name + ": a field with indices can have no halo");
  release();
}

template <class T>
void BoxedField<T>::connect() {
  if (!in_client_.empty()) return;
  Ring ring(*comm_);
  const auto& indices = field_.indices.value();
  const Index3 strides = dense_strides(extent_of(indices));
  for (int turn = 0; turn < comm_->size(); ++turn) {
    const Box box = box_of(field_.grid, (comm_->rank() + turn) % comm_->size(), comm_->size());
    Selection& here = in_client_.emplace_back();
    Selection& received = in_copy_.emplace_back();
    for (std::size_t axis = 0; axis < 3; ++axis) {
      std::vector<std::int64_t> there;
      for (std::int64_t i = 0; i < std::ssize(indices[axis]); ++i) {
        const auto place = indices[axis][i] - box.origin[axis];
        if (place < 0 || place >= box.extent[axis]) continue;
        here[axis].push_back(i * strides[axis]);
        there.push_back(place * dense_strides(box.extent)[axis]);
      }
      received[axis] = ring.pass_on(there, turn);
    }
  }
  ring.require_no_damage(field_.name);

  std::vector<bool> held(volume(box_.extent));
  for (const Selection& selection : in_copy_) {
    for_each_offset(selection, [&](std::int64_t offset) { held[offset] = true; });
  }
  const bool sound = std::ranges::count(held, false) == 0 &&
                     std::ssize(field_.values) == volume(extent_of(indices));
  const bool once = comm_->all_reduce(std::ssize(field_.values), MPI_SUM) == volume(field_.grid);
  comm_->refuse_together(
      sound && once && (field_.norm == Norm::lossless || field_.norm == Norm::automatic)
          ? ""
          : field_.name +
                ": a field with indices must be lossless, and have one value for each "
                "combination of them. The ranks must hold each node of the grid once");
}

template <class T>
Field<T> BoxedField<T>::boxed() {
  return {.name = field_.name,
          .values = Array<T>(std::function([this] { return copy(); })),
          .grid = field_.grid,
          .box = box_,
          .is_complex = field_.is_complex};
}

template <class T>
std::span<T> BoxedField<T>::client_values() {
  field_.values.relocate();
  connect();
  const bool fits = std::ssize(field_.values) == volume(extent_of(field_.indices.value()));
  comm_->refuse_together(fits ? "" : field_.name + " has changed its size");
  return field_.values;
}

template <class T>
void BoxedField<T>::move(std::span<const T> from, const Selections& sent, std::span<T> to,
                         const Selections& received, int direction) const {
  Ring ring(*comm_);
  for (int turn = 0; turn < comm_->size(); ++turn) {
    std::vector<T> values;
    values.reserve(volume(extent_of(sent[turn])));
    for_each_offset(sent[turn], [&](std::int64_t offset) { values.push_back(from[offset]); });
    values = ring.pass_on(values, direction * turn);
    auto value = values.begin();
    for_each_offset(received[turn], [&](std::int64_t offset) { to[offset] = *value++; });
  }
  ring.require_no_damage(field_.name);
}

template <class T>
void BoxedField<T>::gather() {
  move(client_values(), in_client_, copy(), in_copy_, 1);
}

template <class T>
void BoxedField<T>::scatter() {
  move(copy(), in_copy_, client_values(), in_client_, -1);
}

template <class T>
void BoxedField<T>::release() {
  copy_ = std::make_unique_for_overwrite<T[]>(volume(box_.extent));  // NOLINT(*-avoid-c-arrays)
}

template class BoxedField<float>;
template class BoxedField<double>;

}  // namespace sbx::checkpoint
