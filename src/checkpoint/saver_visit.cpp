// The part of `Saver` that looks into another output folder's store.
#include "checkpoint/saver.hpp"

namespace sbx::checkpoint {

std::optional<Visited> Saver::visit() {
  if (!session_.from_root<bool>([this] { return session_.settings().shares_stores; })) return {};
  session_.await([](Coordinator& coordinator) { return coordinator.visit().begin(); });
  return session_.from_root<std::optional<Visited>>([this]() -> std::optional<Visited> {
    const Visit& visit = session_.coordinator()->visit();
    const auto& manifest = visit.manifest();
    if (!manifest) return {};
    return Visited{manifest->id().step, visit.starts(), manifest->summary.ledger,
                   why_unfit(*manifest)};
  });
}

std::string Saver::why_unfit(const Manifest& visited) const {
  if (!has_same_items(items_.wants(), visited.state())) return "it has other arrays";
  if (!visited.summary.cut.is_empty()) return "it was stepped in turn with another run";
  // Following would take the store from a run that is using it.
  int job_size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &job_size);
  const int size = session_.comm().size();
  const auto beside = std::min<std::int64_t>(size, std::ssize(visited.state().pieces));
  return size + beside <= job_size ? "other ranks of this job may be running it" : "";
}

void Saver::end_visit(bool follows) {
  session_.await([=](Coordinator& coordinator) { return coordinator.visit().end(follows); });
}

}  // namespace sbx::checkpoint
