#include "checkpoint/protocol/member.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"

namespace sbx::checkpoint {
namespace {

Task<> nothing() { co_return; }

/// Tries the order's sources in turn. Throws the last failure, or at once if fenced.
Task<> from_any_source(const Order& order, std::function<Task<>(const Source&)> attempt) {
  Error failure(Exit::halted, piece_name(order.id) + " has no copy");
  for (const Source& source : order.sources) {
    try {
      co_await attempt(source);
      co_return;
    } catch (const Error& error) {
      if (error.exit() == Exit::fenced) throw;
      failure = error;
    }
  }
  throw Error(failure);
}

}  // namespace

Member::Member(World& world, int rank, Roots roots, double disk_patience_s)
    : world_(&world),
      rank_(rank),
      scheduler_(world),
      disks_(world, scheduler_, std::move(roots), disk_patience_s),
      calls_(world, scheduler_, rank, [this](Request any, double deadline_s) {
        return std::visit([&](auto& request) { return answer(std::move(request), deadline_s); },
                          any);
      }) {}

SetId Member::offer(std::int64_t step, Coded coded) {
  const SetId set{incarnation_.value(), ++serial_, step};
  PieceImage image({set, rank_}, std::move(coded.sections));
  Description description{{std::move(coded.boxes), image.size(), image.checksum(), {}},
                          std::move(coded.measures)};
  offers_.emplace(set, Offer{std::move(description), std::move(image)});
  offered_ = true;
  return set;
}

std::int64_t Member::offered_bytes() const {
  std::int64_t total = 0;
  for (const auto& [set, offer] : offers_) total += offer.image.size();
  return total;
}

void Member::expect(Wants wants, Loader loader) {
  wants_ = std::move(wants);
  loader_ = std::move(loader);
}

Task<> Member::log(Event event) {
  if (!incarnation_) co_return;
  auto work = disks_.run(Place::machine, &Store::log,
                         event.line(world_->unix_time_s(), incarnation_->number));
  try {
    co_await work;
  } catch (const Error&) {
    // A full disk must not stop the run through its log. Its failed copies are reported.
  }
}

Task<> Member::watch_fence(Place place) {
  try {
    co_await disks_.run(place, &Store::check_fence);
  } catch (const Error& error) {
    if (error.exit() == Exit::fenced) fenced_ = error;
  }
}

template <class R>
Task<Buffer> Member::answer(R request, double deadline_s) {
  const typename R::Reply reply = co_await handle(request, deadline_s);
  co_return to_bytes(reply);
}

Task<Inventory> Member::handle(const request::Survey& survey, double /*deadline_s*/) {
  return disks_.run(survey.place, &Store::inventory);
}

Task<Done> Member::handle(const request::Join& join, double /*deadline_s*/) {
  incarnation_ = join.incarnation;
  disks_.set_incarnation(join.incarnation);
  co_return Done{};
}

Task<Inventory> Member::handle(const request::Claim& claim, double /*deadline_s*/) {
  Inventory inventory = co_await disks_.run(claim.place, &Store::claim);
  keeper_ |= claim.place == Place::machine;
  const Event event("store_claimed", 0);
  if (claim.place == Place::machine) co_await log(event);
  co_return inventory;
}

Task<Buffer> Member::handle(const request::GetRecord& get, double /*deadline_s*/) {
  return disks_.run(get.place, &Store::read_record, get.name);
}

Task<Done> Member::handle(const request::PutRecord& put, double /*deadline_s*/) {
  co_await disks_.run(put.place, &Store::put, put.name, world_->random(), put.bytes);
  if (const auto set = parse_manifest_name(put.name); set && put.place == Place::machine) {
    const Event event("manifest_written", set->step);
    co_await log(event);
  }
  co_return Done{};
}

Task<Buffer> Member::handle(const request::GetSegment& get, double /*deadline_s*/) {
  if (const auto offer = offers_.find(get.id.set); offer != offers_.end() && get.id.rank == rank_) {
    co_return offer->second.image.segment(get.offset);
  }
  auto work = disks_.run(get.place, &Store::read, piece_name(get.id), get.offset, kSegmentBytes);
  co_return co_await work;
}

Task<Description> Member::handle(const request::Describe& describe, double deadline_s) {
  // Rank 0 may have got to the save first.
  while (serial_ < describe.set.serial && world_->now_s() < deadline_s) {
    offered_ = false;
    co_await scheduler_.until(offered_, deadline_s);
  }
  const auto offer = offers_.find(describe.set);
  if (offer == offers_.end()) {
    throw Error(Exit::halted,
                fmt::format("rank {} has no piece for step {}", rank_, describe.set.step));
  }
  co_return offer->second.description;
}

Task<Done> Member::handle(const request::Release& release, double /*deadline_s*/) {
  offers_.erase(release.set);
  co_return Done{};
}

Task<Failures> Member::handle(const request::Copy& copy, double deadline_s) {
  const Sink discard = [](std::int64_t, const Buffer&) { return nothing(); };
  Failures failures;
  for (const Order& order : copy.orders) {
    auto work = from_any_source(order, [&](const Source& source) {
      return copy.destination ? store(order, source, *copy.destination, deadline_s)
                              : stream(order, source, discard, deadline_s);
    });
    failures.emplace_back();
    try {
      co_await work;
    } catch (const Error& error) {
      // Running out of time is no fault of this disk, so the copy must not go elsewhere for it.
      if (error.exit() == Exit::fenced || world_->now_s() >= deadline_s) throw;
      failures.back() = error.what();
    }
  }
  co_return failures;
}

Task<Wants> Member::handle(const request::Want& /*want*/, double /*deadline_s*/) {
  co_return wants_;
}

Task<Done> Member::handle(const request::Load& request, double deadline_s) {
  const Loader loader = std::exchange(loader_, nullptr);
  if (!loader) throw Error(Exit::halted, fmt::format("rank {} expects no checkpoint", rank_));
  for (const Order& order : request.orders) {
    Buffer file;
    const Sink gather = [&](std::int64_t offset, const Buffer& segment) {
      file.resize(order.size);
      std::ranges::copy(segment, file.begin() + offset);
      return nothing();
    };
    auto work = from_any_source(
        order, [&](const Source& source) { return stream(order, source, gather, deadline_s); });
    co_await work;
    loader(order.id, request.items, parse_piece(file, order.id));
  }
  co_return Done{};
}

Task<Done> Member::handle(const request::Prune& prune, double /*deadline_s*/) {
  const std::int64_t files = co_await disks_.run(prune.place, &Store::prune, prune.retention);
  Event event("files_deleted", prune.retention.horizon.step);
  event.with("files", files);
  if (files > 0 && prune.place == Place::machine) co_await log(event);
  co_return Done{};
}

Task<Done> Member::handle(const request::Log& entry, double /*deadline_s*/) {
  co_await log(entry.event);
  co_return Done{};
}

/// Throws, after the sink has had every segment, unless they are the piece that the order names.
Task<> Member::stream(const Order& order, const Source& source, const Sink& sink,
                      double deadline_s) {
  std::uint64_t sum = 0;
  bool whole = true;
  for (std::int64_t offset = 0; whole && offset < order.size; offset += kSegmentBytes) {
    if (world_->now_s() >= deadline_s) throw Error(Exit::halted, "a copy missed the deadline");
    auto read =
        calls_.ask(source.rank, request::GetSegment{source.place, order.id, offset}, deadline_s);
    Buffer segment = co_await read;
    whole = std::ssize(segment) == std::min(kSegmentBytes, order.size - offset);
    if (!whole) break;
    sum = base::checksum(segment, sum);
    auto write = sink(offset, std::move(segment));
    co_await write;
  }
  if (!whole || sum != order.checksum) {
    throw Error(Exit::halted, fmt::format("{} is damaged", piece_name(order.id)));
  }
}

Task<> Member::store(const Order& order, const Source& source, Place place, double deadline_s) {
  const std::string name = piece_name(order.id);
  const std::uint64_t nonce = world_->random();
  const Sink write = [&](std::int64_t offset, Buffer segment) {
    return disks_.run(place, &Store::write_draft, name, nonce, offset, std::move(segment));
  };
  std::exception_ptr failure;
  try {
    co_await stream(order, source, write, deadline_s);
    co_await disks_.run(place, &Store::publish, name, nonce);
  } catch (const Error&) {
    failure = std::current_exception();
  }
  if (failure) {
    co_await disks_.run(place, &Store::discard, name, nonce);
    std::rethrow_exception(failure);
  }
  Event event("copy_written", order.id.set.step);
  event.with("piece", name);
  if (place == Place::machine) co_await log(event);
}

}  // namespace sbx::checkpoint
