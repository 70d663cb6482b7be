#include "verify/held_state.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <unordered_map>
#include <utility>

#include "base/serial.hpp"
#include "verify/hand_over.hpp"

namespace sbx::run {
namespace {

using Buffer = std::vector<std::byte>;
using Serial = base::Serial<base::Integers::fixed>;

constexpr const char* kWhat = "test state";

Buffer read_all(const checkpoint::ScratchCopy& copy) {
  Buffer bytes(copy.size());
  copy.read(bytes);
  return bytes;
}

Indices indices_of(const auto& nodes) {
  if (nodes.indices) return *nodes.indices;
  Indices indices;
  for (std::size_t axis = 0; axis < indices.size(); ++axis) {
    indices[axis].resize(nodes.box.extent[axis]);
    std::iota(indices[axis].begin(), indices[axis].end(), nodes.box.origin[axis]);
  }
  return indices;
}

/// The least box around all those nodes.
Box bounds_of(std::span<const Indices> all) {
  Box box;
  for (const Indices& indices : all) {
    if (volume(extent_of(indices)) == 0) continue;
    const bool is_first = volume(box.extent) == 0;
    for (std::size_t axis = 0; axis < indices.size(); ++axis) {
      auto [first, last] = std::ranges::minmax(indices[axis]);
      if (!is_first) {
        first = std::min(first, box.origin[axis]);
        last = std::max(last, box.origin[axis] + box.extent[axis] - 1);
      }
      box.origin[axis] = first;
      box.extent[axis] = last + 1 - first;
    }
  }
  return box;
}

/// The offsets of the nodes that two dense arrays share, in the first and in the second.
std::pair<Indices, Indices> common_offsets(const Indices& first, const Indices& second) {
  std::pair<Indices, Indices> offsets;
  for (std::size_t axis = 0; axis < first.size(); ++axis) {
    std::unordered_map<std::int64_t, std::int64_t> places;
    for (std::int64_t i = 0; const auto index : second[axis]) places[index] = i++;
    for (std::int64_t i = 0; i < std::ssize(first[axis]); ++i) {
      const auto found = places.find(first[axis][i]);
      if (found == places.end()) continue;
      offsets.first[axis].push_back(i * dense_strides(extent_of(first))[axis]);
      offsets.second[axis].push_back(found->second * dense_strides(extent_of(second))[axis]);
    }
  }
  return offsets;
}

void for_each_offset(const Indices& offsets, const auto& work) {
  for (const auto x : offsets[0]) {
    for (const auto y : offsets[1]) {
      for (const auto z : offsets[2]) work(static_cast<std::size_t>(x + y + z));
    }
  }
}

}  // namespace

auto HeldState::own_nodes() const -> std::vector<Nodes> {
  std::vector<Nodes> all;
  for (std::size_t array = 0; array < state_->size(); ++array) {
    const Part& part = (*state_)[array];
    if (!part.constant) all.push_back({part.box, part.indices});
  }
  return all;
}

void HeldState::hold(bool is_worth_saving) {
  drop();
  is_worth_saving_ = is_worth_saving;
  Share& own = shares_.emplace_back(Share{own_nodes(), {}});
  state_->for_each([&](auto values, std::size_t /*array*/) {
    own.copies.push_back(checkpointer_->scratch_copy(std::as_bytes(values)));
  });
}

void HeldState::inherit(std::int64_t pause, Buffer bytes) {
  if (!bytes.empty()) inherited_.push_back({pause, false, std::move(bytes)});
}

void HeldState::inherit_bare(std::int64_t pause, Buffer values) {
  if (!values.empty()) inherited_.push_back({pause, true, std::move(values)});
}

void HeldState::after_restore(std::int64_t pause) {
  for (; !inherited_.empty(); inherited_.pop_back()) {
    const Inherited& last = inherited_.back();
    if (last.pause != pause) continue;
    if (last.is_bare) {
      shares_.emplace_back().copies.push_back(checkpointer_->scratch_copy(last.bytes));
    } else {
      park(last.bytes);
    }
  }
}

void HeldState::park(std::span<const std::byte> bytes) {
  for (base::ByteReader in(bytes, kWhat); !in.rest().empty();) {
    Share& share = shares_.emplace_back();
    Serial::read(in, share.nodes);
    for (std::size_t left = share.nodes.size(); left > 0; --left)
      share.copies.push_back(checkpointer_->scratch_copy(in.get_bytes(in.get_varint())));
  }
}

Buffer HeldState::to_save() const {
  Buffer bytes;
  if (!is_saved()) return bytes;
  // Growing would copy the values once more.
  constexpr std::size_t kMostVarintBytes = 10;
  std::size_t size = 0;
  for (const Share& share : shares_) {
    size += Serial::to_bytes(share.nodes).size();
    for (const auto& copy : share.copies) size += kMostVarintBytes + copy.size();
  }
  bytes.reserve(size);
  base::ByteWriter out(bytes);
  for (const Share& share : shares_) {
    if (share.nodes.empty()) continue;
    Serial::write(out, share.nodes);
    for (const auto& copy : share.copies) {
      out.put_varint(copy.size());
      bytes.resize(bytes.size() + copy.size());
      copy.read(std::span(bytes).last(copy.size()));
    }
  }
  return bytes;
}

bool HeldState::release() {
  const std::vector<Nodes> own = own_nodes();
  const bool is_bare = shares_.size() == 1 && shares_[0].nodes.size() < shares_[0].copies.size();
  const bool is_own = is_bare || (shares_.size() == 1 && shares_[0].nodes == own);
  std::array any{is_own ? 0 : 1, shares_.empty() ? 0 : 1};
  comm_->start_all_reduce(std::span<int>(any), MPI_MAX).wait();
  const bool has_moved = any[0] > 0;
  if (any[1] == 0) return false;
  bool is_whole = true;
  if (is_bare && !has_moved) {
    state_->load(read_all(shares_[0].copies.at(0)));
  } else {
    std::size_t number = 0;
    state_->for_each([&]<class T>(std::span<T> values, std::size_t /*array*/) {
      if (has_moved) {
        is_whole &= fetch(number, own[number], std::as_writable_bytes(values), sizeof(T));
      } else {
        shares_[0].copies[number].read(std::as_writable_bytes(values));
      }
      ++number;
    });
  }
  drop();
  return !has_moved || comm_->all(is_whole);
}

// A rank asks only those whose shares lie around its own nodes.
bool HeldState::fetch(std::size_t number, const Nodes& own, std::span<std::byte> values,
                      std::size_t value_bytes) const {
  std::vector<Indices> held;
  std::vector<const checkpoint::ScratchCopy*> copies;
  for (const Share& share : shares_) {
    if (number >= share.nodes.size() ||
        share.copies[number].size() != value_bytes * volume(share.nodes[number].box.extent))
      continue;
    held.push_back(indices_of(share.nodes[number]));
    copies.push_back(&share.copies[number]);
  }
  const Indices wanted = indices_of(own);
  const Box around = bounds_of({&wanted, 1});
  Messages requests;
  for (int rank = 0; const Box& bounds : comm_->all_gather(bounds_of(held))) {
    if (volume(intersect(bounds, around).extent) > 0) requests[rank] = Serial::to_bytes(own);
    ++rank;
  }
  requests = hand_over(*comm_, requests);

  Messages answers;
  for (std::size_t share = 0; share < held.size(); ++share) {
    const Buffer source = read_all(*copies[share]);
    for (const auto& [rank, request] : requests) {
      const auto [here, there] =
          common_offsets(held[share], indices_of(Serial::from_bytes<Nodes>(request, kWhat)));
      Buffer& answer = answers[rank];
      base::ByteWriter out(answer);
      Serial::write(out, there);
      std::size_t end = answer.size();
      answer.resize(end + value_bytes * volume(extent_of(here)));
      for_each_offset(here, [&](std::size_t offset) {
        std::memcpy(&answer[end], &source[offset * value_bytes], value_bytes);
        end += value_bytes;
      });
    }
  }
  answers = hand_over(*comm_, answers);

  std::vector<bool> has_come(values.size() / value_bytes);
  bool is_once = true;
  for (const auto& [rank, answer] : answers) {
    for (base::ByteReader in(answer, kWhat); !in.rest().empty();) {
      Indices offsets;
      Serial::read(in, offsets);
      const std::byte* next = in.get_bytes(value_bytes * volume(extent_of(offsets))).data();
      for_each_offset(offsets, [&](std::size_t offset) {
        is_once &= !has_come.at(offset);
        has_come[offset] = true;
        std::memcpy(&values[offset * value_bytes], next, value_bytes);
        next += value_bytes;
      });
    }
  }
  return is_once && std::ranges::count(has_come, false) == 0;
}

}  // namespace sbx::run
