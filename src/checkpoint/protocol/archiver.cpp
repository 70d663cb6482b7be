#include "checkpoint/protocol/archiver.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/protocol/restore.hpp"

namespace sbx::checkpoint {

Archiver::Archiver(const Cluster& cluster, const Incarnation& incarnation,
                   std::optional<Manifest> archived)
    : cluster_(&cluster), incarnation_(incarnation), archived_(std::move(archived)) {}

void Archiver::submit(const Manifest& manifest) {
  if (!cluster_->settings().has_archive || holds(manifest.id())) return;
  if (draining_ && draining_->id() == manifest.id()) return;
  waiting_ = manifest;
  if (!task_.done()) return;
  task_.result();
  task_ = drain_all();
}

Task<> Archiver::drain_all() {
  while (waiting_) {
    draining_ = std::exchange(waiting_, std::nullopt);
    const SetId id = draining_->id();
    const double began_s = cluster_->world().now_s();
    Task<> note;
    try {
      co_await drain(*draining_);
      archived_ = draining_;
      note = cluster_->log(Event("checkpoint_archived", id.step));
    } catch (const Error& error) {
      if (error.exit() == Exit::fenced) throw;
      note = cluster_->warn(Event("archive_failed", id.step),
                            fmt::format("step {} was not archived: {}", id.step, error.what()));
    }
    draining_.reset();
    co_await note;

    Retention retention;
    retention.horizon.incarnation = incarnation_;
    retention.horizon = std::max(retention.horizon, id);
    if (archived_) retain(retention, *archived_);
    co_await cluster_->prune(Place::archive, retention);
    longest_drain_s_ = std::max(longest_drain_s_, cluster_->world().now_s() - began_s);
  }
}

Task<> Archiver::drain(const Manifest& manifest) {
  // Kept arrays drain once for each incarnation: an earlier one's copies have not been checked.
  const bool trusted = archived_ && archived_->id().incarnation == incarnation_;
  std::vector<std::pair<int, Order>> orders;
  for (const PieceSet& set : manifest.sets) {
    if (trusted && std::ranges::count(archived_->sets, set.id, &PieceSet::id) > 0) continue;
    for (int p = 0; p < std::ssize(set.pieces); ++p) {
      const int rank = cluster_->placement().handler(p, set.pieces[p].holders.front());
      orders.emplace_back(rank, cluster_->order(set, p, rank));
    }
  }
  const auto failures =
      co_await cluster_->copy(orders, Place::archive, cluster_->long_deadline_s());
  for (const std::string& failure : failures) {
    if (!failure.empty()) throw Error(Exit::halted, failure);
  }
  auto put = cluster_->put_outside(Place::archive, manifest_name(manifest.id()), seal(manifest));
  const std::string failure = co_await put;
  if (!failure.empty()) throw Error(Exit::halted, failure);
}

}  // namespace sbx::checkpoint
