#include "comm/communicator.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/assert.hpp"
#include "base/serial.hpp"
#include "comm/deferral.hpp"
#include "comm/machines.hpp"
#include "comm/sealed.hpp"
#include "comm/tree_pass.hpp"
#include "comm/wait.hpp"
#include "pulse/carried_variables.hpp"
#include "sbx/error.hpp"

namespace sbx::comm {

struct Trees {
  Tree wide;
  Tree narrow;

  [[nodiscard]] const Tree& for_bytes(std::size_t bytes) const {
    return bytes <= kShortBytes ? wide : narrow;
  }
};

namespace {

/// A communicator has the users' tags, and then those of its collectives. MPI promises 32,768.
constexpr int kUsersTags = 256;
constexpr int kTagsEach = Communicator::kFirstSpareTag;
constexpr int kOwnersTags = kTagsEach + Communicator::kSpareTags;
/// A long reduction goes in slices, since a rank has a buffer for each child.
constexpr std::size_t kSliceBytes = 56 << 14;

/// What sbx has learnt of an MPI communicator, as an attribute of it.
struct Known {
  std::shared_ptr<const Trees> trees;
  std::weak_ptr<SharedComm> own;     ///< Itself, if it is one of sbx's duplicates.
  std::shared_ptr<SharedComm> lent;  ///< Its duplicate for borrowers, once they need one.
};

Known& known_of(MPI_Comm comm) {
  static const int key = [] {
    const auto forget = [](MPI_Comm /*comm*/, int /*key*/, void* known, void* /*state*/) {
      delete static_cast<Known*>(known);
      return MPI_SUCCESS;
    };
    int made = MPI_KEYVAL_INVALID;
    check(MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, forget, &made, nullptr),
          "MPI_Comm_create_keyval");
    return made;
  }();
  void* known = nullptr;
  int found = 0;
  check(MPI_Comm_get_attr(comm, key, static_cast<void*>(&known), &found), "MPI_Comm_get_attr");
  if (found == 0) check(MPI_Comm_set_attr(comm, key, known = new Known), "MPI_Comm_set_attr");
  return *static_cast<Known*>(known);
}

/// It begins a broadcast's first message, which holds the bytes too if they fit.
struct Header {
  std::uint64_t bytes = 0;
  std::uint64_t checksum = 0;
  std::uint64_t seal = 0;

  [[nodiscard]] std::uint64_t true_seal() const {
    return base::checksum(std::as_bytes(std::span(&bytes, 1)), checksum);
  }
  [[nodiscard]] bool is_short() const { return bytes <= kShortBytes - sizeof(Header); }
};

void require_whole(bool is_whole) {
  if (!is_whole) throw Error(Exit::halted, "a broadcast was damaged on its way; check the network");
}

/// Starts `call(arguments..., &handle)` and takes ownership of the handle.
template <class Call, class... Arguments>
Request start(const std::shared_ptr<SharedComm>& shared, Request::Kind kind, int peer,
              const char* name, Call call, Arguments... arguments) {
  MPI_Request handle = MPI_REQUEST_NULL;
  check(call(arguments..., &handle), name);
  if (kind == Request::Kind::send) ++shared->sent;
  return {handle, kind, shared, peer};
}

/// Starts `call(bytes, &handle)` on a copy of `bytes`: a hook may throw in any wait, and the
/// caller's buffer then goes while MPI is still at work.
template <class Call>
Request start_collective(std::shared_ptr<SharedComm> shared, std::span<std::byte> bytes,
                         const char* name, const Call& call) {
  ++shared->collectives;
  auto collective = std::make_unique<Collective>(
      Collective{std::move(shared), {bytes.begin(), bytes.end()}, bytes});
  MPI_Request handle = MPI_REQUEST_NULL;
  check(call(collective->bytes.data(), &handle), name);
  return {handle, std::move(collective)};
}

Request start_reduction(std::shared_ptr<SharedComm> shared, MPI_Comm comm,
                        std::span<std::byte> values, MPI_Datatype type, MPI_Op op) {
  if (shared) ++shared->collectives;
  Sealed sealed = seal(values, type, op);
  auto collective = std::make_unique<Collective>(
      Collective{std::move(shared), std::move(sealed.bytes), values, true});
  MPI_Request handle = MPI_REQUEST_NULL;
  check(MPI_Iallreduce(MPI_IN_PLACE, collective->bytes.data(), sealed.cells, sealed.cell, sealed.op,
                       comm, &handle),
        "MPI_Iallreduce");
  return {handle, std::move(collective)};
}

/// Open MPI keeps a socket for each peer, and leaves the soft limit alone, which is often 1,024.
void allow_sockets(int peers) {
  constexpr rlim_t kOtherFiles = 1024;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur =
      std::clamp(kOtherFiles + 2 * static_cast<rlim_t>(peers), limit.rlim_cur, limit.rlim_max);
  setrlimit(RLIMIT_NOFILE, &limit);
}

/// What the ranks tell each other as they first meet.
struct Arrival {
  Location location{};
  std::uint64_t has_carried_variables = 0;
};

/// Gives ranks that have only the supervisor's copies of the variables those of a rank that has
/// them from its launcher.
void share_variables(const Communicator& comm, std::span<const Arrival> all) {
  using Wire = base::Serial<base::Integers::fixed>;
  const auto giver = std::ranges::find(all, 0U, &Arrival::has_carried_variables);
  if (giver == all.end() || std::ranges::count(all, 1U, &Arrival::has_carried_variables) == 0)
    return;
  auto bytes = Wire::to_bytes(pulse::given_variables());
  comm.broadcast(bytes, static_cast<int>(giver - all.begin()));
  if (pulse::has_carried_variables())
    pulse::take_given_variables(Wire::from_bytes<std::vector<pulse::Variable>>(bytes, "variables"));
}

}  // namespace

Request start_sum(MPI_Comm comm, std::span<int> values) {
  return start_reduction(nullptr, comm, std::as_writable_bytes(values), MPI_INT, MPI_SUM);
}

Request start_sum(MPI_Comm comm, std::span<double> values) {
  return start_reduction(nullptr, comm, std::as_writable_bytes(values), MPI_DOUBLE, MPI_SUM);
}

Request start_max(MPI_Comm comm, std::span<int> values) {
  return start_reduction(nullptr, comm, std::as_writable_bytes(values), MPI_INT, MPI_MAX);
}

Communicator::Communicator(MPI_Comm parent) : shared_(make_shared_comm()) {
  settle();
  start_collective(shared_, {}, "MPI_Comm_idup", [&](void*, MPI_Request* request) {
    return MPI_Comm_idup(parent, &shared_->comm, request);
  }).wait();
  check(MPI_Comm_set_errhandler(get(), MPI_ERRORS_RETURN), "MPI_Comm_set_errhandler");
  check(MPI_Comm_rank(get(), &rank_), "MPI_Comm_rank");
  check(MPI_Comm_size(get(), &size_), "MPI_Comm_size");
  allow_sockets(size_);
  reap_collectives();
  shared_->tags_given = kOwnersTags;
  const Known& known = known_of(parent);
  if (const auto above = known.own.lock()) shared_->machines = above->machines;
  shared_->trees = known.trees;
  try {
    if (!shared_->trees) meet(parent);
    shared_->id = free_retired(*this);
    machine_of_each_rank(*this);  // Once, for all that are made of this one.
  } catch (const Error& error) {
    if (error.exit() != Exit::halted) throw;
    // Earlier versions part ways with this one here, before anything can be compared.
    const std::string advice =
        "the ranks could not meet; check that all run the same version of sbx: ";
    throw Error(Exit::halted, advice + error.what());
  }
  known_of(get()) = {shared_->trees, shared_, nullptr};
}

/// Finds the trees, by MPI's own collectives.
void Communicator::meet(MPI_Comm parent) {
  // Earlier versions take it for a damaged header of an empty broadcast.
  constexpr std::array<std::uint64_t, 2> kGreeting{0, 0x7362782074726565};
  auto greeting = kGreeting;
  start_collective(shared_, std::as_writable_bytes(std::span(greeting)), "MPI_Ibcast",
                   [&](void* own, MPI_Request* request) {
                     return MPI_Ibcast(own, sizeof greeting, MPI_BYTE, 0, get(), request);
                   })
      .wait();
  require_whole(greeting == kGreeting);
  std::vector<Arrival> all(size_);
  all[rank_] = {own_location(), pulse::has_carried_variables() ? 1U : 0U};
  start_reduction(shared_, get(), std::as_writable_bytes(std::span(all)), MPI_UINT8_T, MPI_BOR)
      .wait();
  std::vector<Location> locations(size_);
  std::ranges::transform(all, locations.begin(), &Arrival::location);
  const std::vector<int>& machines = shared_->machines = number_machines(locations);
  shared_->trees = std::make_shared<const Trees>(
      Trees{Tree::wide(machines, rank_), Tree::narrow(machines, rank_)});
  known_of(parent).trees = shared_->trees;

  // A first message may take seconds. So all links come up together, and not level by level.
  std::vector<Request> requests;
  const int tag = kUsersTags + static_cast<int>(collectives_++);
  for (const Tree* each : {&shared_->trees->wide, &shared_->trees->narrow}) {
    if (const auto above = each->parent()) requests.push_back(send({}, *above, tag));
    for (const int child : each->children()) requests.push_back(receive({}, child, tag));
  }
  for (Request& request : requests) request.wait();
  share_variables(*this, all);
}

Communicator::Communicator(std::shared_ptr<SharedComm> shared, int first_tag)
    : shared_(std::move(shared)), first_tag_(first_tag) {
  check(MPI_Comm_rank(get(), &rank_), "MPI_Comm_rank");
  check(MPI_Comm_size(get(), &size_), "MPI_Comm_size");
}

Communicator Communicator::borrow(MPI_Comm parent) {
  settle();  // A rank that has stopped at a complaint would not count these tags.
  Known& known = known_of(parent);
  for (const auto& shared : {known.own.lock(), known.lent}) {
    if (!shared || shared->tags_given > kPartingTag) continue;
    if (known.own.expired()) shared->machines.clear();
    return Communicator(shared, std::exchange(shared->tags_given, shared->tags_given + kTagsEach));
  }
  Communicator fresh(parent);
  known.lent = fresh.shared_;
  return fresh;
}

const Tree& Communicator::tree() const { return shared_->trees->wide; }

int Communicator::wire_tag(int tag) const {
  if (tag == kPartingTag) return tag;
  SBX_ASSERT(tag >= 0 && tag < (first_tag_ == 0 ? kOwnersTags : kTagsEach));
  return first_tag_ + tag;
}

// The messages of one that was cut short may still come, so its tag must not be used again.
template <class Work>
auto Communicator::with_next_tag(const Work& work) const {
  ++shared_->collectives;
  const std::size_t turn = collectives_++ % kCollectiveTags;
  if (unfinished_.test(turn))
    throw Error(Exit::halted, "an earlier error cut a collective short; start the program again");
  unfinished_.set(turn);
  auto result = work(kUsersTags + static_cast<int>(turn));
  unfinished_.reset(turn);
  return result;
}

Request Communicator::send(std::span<const std::byte> bytes, int peer, int tag) const {
  return start(shared_, Request::Kind::send, peer, "MPI_Isend", MPI_Isend, bytes.data(),
               to_count(bytes.size()), MPI_BYTE, peer, wire_tag(tag), get());
}

Request Communicator::send_synchronous(std::span<const std::byte> bytes, int peer, int tag) const {
  return start(shared_, Request::Kind::send, peer, "MPI_Issend", MPI_Issend, bytes.data(),
               to_count(bytes.size()), MPI_BYTE, peer, wire_tag(tag), get());
}

Request Communicator::receive(std::span<std::byte> bytes, int peer, int tag) const {
  return start(shared_, Request::Kind::receive, peer, "MPI_Irecv", MPI_Irecv, bytes.data(),
               to_count(bytes.size()), MPI_BYTE, peer, wire_tag(tag), get());
}

Request Communicator::send(const std::byte* first, const Shape& shape, int peer, int tag) const {
  return start(shared_, Request::Kind::send, peer, "MPI_Isend", MPI_Isend, first, 1, shape.get(),
               peer, wire_tag(tag), get());
}

Request Communicator::receive(std::byte* first, const Shape& shape, int peer, int tag) const {
  return start(shared_, Request::Kind::receive, peer, "MPI_Irecv", MPI_Irecv, first, 1, shape.get(),
               peer, wire_tag(tag), get());
}

std::optional<Envelope> Communicator::probe(int peer, int tag) const {
  const NoYields no_yields;
  int found = 0;
  MPI_Status status;
  check(MPI_Iprobe(peer, wire_tag(tag), get(), &found, &status), "MPI_Iprobe");
  if (found == 0) return std::nullopt;
  int bytes = 0;
  check(MPI_Get_count(&status, MPI_BYTE, &bytes), "MPI_Get_count");
  return Envelope{status.MPI_SOURCE, tag, bytes};
}

void Communicator::barrier() const { std::ignore = all_reduce(0, MPI_MAX); }

Reduction::operator Request() && {
  return start_reduction(comm_->shared_, comm_->get(), values_, type_, op_);
}

void Reduction::wait() && {
  for (std::size_t done = 0; done == 0 || done < values_.size(); done += kSliceBytes) {
    const auto slice = values_.subspan(done, std::min(values_.size() - done, kSliceBytes));
    together({{*comm_, slice, type_, op_}});
  }
}

void Reduction::together(std::span<const Reduction> all) {
  if (Deferral::carry(all)) return;
  std::vector<Sealed> parts;
  TreePass::Bytes cells;
  for (const Reduction& each : all) {
    const auto bytes =
        std::move(parts.emplace_back(seal(each.values_, each.type_, each.op_)).bytes);
    cells.insert(cells.end(), bytes.begin(), bytes.end());
  }
  const auto combine = [&](std::size_t offset, std::span<const std::byte> from,
                           std::span<std::byte> into) {
    for (std::size_t end = 0; const Sealed& part : parts) {
      const std::size_t first = std::max(offset, std::exchange(end, end + part.cells * kCellBytes));
      const std::size_t last = std::min(end, offset + into.size());
      if (first >= last) continue;
      check(MPI_Reduce_local(&from[first - offset], &into[first - offset],
                             to_count((last - first) / kCellBytes), part.cell, part.op),
            "MPI_Reduce_local");
    }
  };
  const Communicator& comm = *all.begin()->comm_;
  const Tree& tree = comm.shared_->trees->for_bytes(cells.size());
  cells = comm.with_next_tag(
      [&](int tag) { return TreePass(comm, tree, tag).reduce(std::move(cells), combine); });
  std::span<const std::byte> rest = cells;
  for (auto part = parts.begin(); const Reduction& each : all) {
    const std::size_t bytes = part++->cells * kCellBytes;
    unseal(rest.first(bytes), each.values_);
    rest = rest.subspan(bytes);
  }
}

void Communicator::fill_in(std::span<const std::byte> mine, std::size_t offset,
                           std::span<std::byte> all) const {
  std::ranges::fill(all, std::byte{0});
  std::ranges::copy(mine, all.subspan(offset).begin());
  Reduction(*this, all, MPI_UINT8_T, MPI_BOR).wait();
}

Envelope Communicator::await(int peer, int tag) const {
  std::optional<Envelope> envelope;
  wait_until([&] { return (envelope = probe(peer, tag)).has_value(); });
  return envelope.value_or(Envelope{});
}

std::string Communicator::broadcast(const std::string& text, int root) const {
  const auto mine = std::as_bytes(std::span(text));
  std::vector<std::byte> bytes(mine.begin(), mine.end());
  broadcast(bytes, root);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::string Communicator::first_of(const std::string& text) const {
  const int first = all_reduce(text.empty() ? size_ : rank_, MPI_MIN);
  return first < size_ ? broadcast(text, first) : "";
}

int job_size() {
  int size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  return size;
}

bool Communicator::is_same(std::uint64_t value) const {
  std::array highest{value, ~value};
  start_all_reduce(std::span<std::uint64_t>(highest), MPI_MAX).wait();
  return highest[0] == ~highest[1];
}

void Communicator::require_same(std::int64_t value, const std::string& rule) const {
  if (!is_same(value)) throw Error(Exit::bad_input, rule);
}

void Communicator::refuse_together(const std::string& complaint) const {
  if (const auto first = first_of(complaint); !first.empty()) throw Error(Exit::bad_input, first);
}

void Communicator::spread(
    std::span<const std::byte> bytes, int root,
    const std::function<std::span<std::byte>(std::size_t bytes)>& make_room) const {
  if (const auto carried = Deferral::carry(*this, bytes, root)) {
    if (rank_ != root) std::ranges::copy(*carried, make_room(carried->size()).begin());
    return;
  }
  const Trees& trees = *shared_->trees;
  Header header;
  TreePass::Bytes message(kShortBytes);
  if (rank_ == root) {
    header = {bytes.size(), base::checksum(bytes)};
    header.seal = header.true_seal();
    std::memcpy(message.data(), &header, sizeof header);
    message.resize(sizeof header);
    if (header.is_short()) message.insert(message.end(), bytes.begin(), bytes.end());
  }
  const auto pass_along = [&](const Tree& tree) {
    message = with_next_tag(
        [&](int tag) { return TreePass(*this, tree, tag).spread(std::move(message), root); });
  };
  pass_along(trees.wide);
  std::memcpy(&header, message.data(), sizeof header);
  require_whole(header.seal == header.true_seal());
  if (!header.is_short()) {
    message =
        rank_ == root ? TreePass::Bytes(bytes.begin(), bytes.end()) : TreePass::Bytes(header.bytes);
    pass_along(trees.narrow);
  }
  const auto arrived =
      std::span(message).subspan(header.is_short() ? sizeof header : 0, header.bytes);
  require_whole(base::checksum(arrived) == header.checksum);
  if (rank_ != root) std::ranges::copy(arrived, make_room(arrived.size()).begin());
}

}  // namespace sbx::comm
