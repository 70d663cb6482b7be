#include "job.hpp"

#include <fmt/ranges.h>

#include <fmt/format.h>

#include <cmath>

namespace sbx::checkpoint::simulation {
namespace {

constexpr std::int64_t kCells = 100'000;
/// The ledger of a result.
constexpr std::int64_t kFinished = 1'000'000;

/// Unwinds a disk job whose process has died.
struct Died {};
/// Unwinds one that has done nothing yet, and is to be run again after so long.
struct Postponed {
  double delay_s = 0;
};

/// What a piece holds.
struct Stamp {
  SetId set;
  Box box;
  Buffer padding;
  static auto fields(auto& s) { return std::tie(s.set, s.box, s.padding); }
};

Item item_named(const std::string& name) { return {name, ItemKind::field, 4, {1, 1, kCells}}; }

}  // namespace

class Job::Rank final : public World {
 public:
  Rank(Job& job, int number, int place)
      : machine(job.plan_.machines[place]),
        participant(*this, number, job.plan_.roots, job.plan_.hung_after_s),
        job_(job),
        site_(job.site_),
        number_(number) {
    const std::int64_t first = kCells * number / job.plan_.ranks;
    box = {{0, 0, first}, {1, 1, kCells * (number + 1) / job.plan_.ranks - first}};
    participant.on_vacate([this] { return vacate(); });
  }

  double now_s() const override { return site_.now_s(); }
  /// It jumps about, so nothing may depend on it.
  double unix_time_s() const override { return site_.uniform(0, 2e9); }
  std::uint64_t random() override { return site_.random(); }
  void say(const std::string& text) override { job_.note(text); }
  Lease lease() override {
    return [this, before = job_.pauses_] { return job_.pauses_ == before; };
  }
  void working() override {}
  void missing_machines() override {}
  void kept_work() override { job_.has_kept_work_ = true; }
  void unfit(const std::string& why) override {
    job_.note(fmt::format("machine {} {}", machine, why));
  }

  void send(int rank, Buffer message, Traffic /*traffic*/) override {
    Rank& to = *job_.ranks_[rank];
    peers.insert(rank);
    if (to.machine != machine) {
      job_.bytes_between_machines_ += std::ssize(message);
      job_.most_bytes_sent_ = std::max(job_.most_bytes_sent_, bytes_sent += std::ssize(message));
    }
    if (site_.chance(site_.loss_rate) || (machine < site_.cut && to.machine >= site_.cut)) return;
    const auto shared = std::make_shared<Buffer>(std::move(message));
    do {
      const double delay_s = site_.uniform(0, site_.chance(site_.late_rate) ? 60 : 1e-3);
      job_.later(now_s() + site_.hold_s(machine, to.machine) + delay_s, to,
                 [&to, shared, from = number_] { to.participant.deliver(from, *shared); });
    } while (site_.chance(site_.repeat_rate));
  }

  void submit(Place place, std::function<void(FileSystem&)> work) override {
    auto& queue = queues_[static_cast<std::size_t>(place)];
    queue.push_back(std::move(work));
    if (queue.size() == 1) serve_later(place);
  }

  /// Runs the rank's tasks, and sets an alarm for their next deadline.
  void wake() {
    participant.scheduler().run();
    const double next_s = participant.scheduler().next_deadline_s();
    if (std::isinf(next_s) || (alarm_s_ > now_s() && alarm_s_ <= next_s)) return;
    alarm_s_ = next_s;
    job_.later(next_s, *this, [] {});
  }

  int machine;
  Box box;
  std::vector<Stamp> loaded;
  std::set<int> peers;
  std::int64_t bytes_sent = 0;
  double stalled_until_s = 0;  ///< The machine's other ranks go on writing.
  Participant participant;

 private:
  Task<bool> vacate() {
    Volume& own = volume(Place::machine);
    if (own.has_lost_parked && participant.is_keeper()) throw Error(Exit::halted, "it is damaged");
    if (own.has_lost_parked) co_return true;
    own.full = own.full && !own.full_of_parked;
    co_return own.full_of_parked;
  }

  Volume& volume(Place place) {
    const bool shared = place == Place::archive || (place == Place::out && job_.plan_.shared_out);
    return shared ? site_.shared : site_.machines[machine];
  }

  void serve_later(Place place) {
    const double start_s = std::max({now_s(), volume(place).hung_until_s, stalled_until_s});
    const double most_s = place == Place::archive ? 0.3 : 0.01;
    job_.later(start_s + volume(place).delay_s + site_.uniform(0, most_s), *this,
               [this, place] { serve(place); });
  }

  void serve(Place place, bool has_waited = false) {
    auto& queue = queues_[static_cast<std::size_t>(place)];
    Volume& target = volume(place);
    if (target.breakdown == Breakdown::hung) return;
    const auto require_room = [&](Disk::Call call) {
      if (target.most_pieces < SIZE_MAX && call == Disk::Call::write &&
          target.pieces() >= target.most_pieces)
        fail(std::errc::no_space_on_device);
    };
    if (target.fits_records) target.disk.before_piece = require_room;
    // Another job may use the disk while this one is paused in a call.
    auto outer = std::exchange(target.disk.before, [&](Disk::Call call) {
      if (place == Place::archive && job_.plan_.without_archive.contains(machine))
        fail(std::errc::no_such_file_or_directory);
      job_.before_call(machine, call);
      if (job_.dead_) throw Died{};
      if (target.breakdown == Breakdown::dead) fail(std::errc::io_error);
      if (target.breakdown == Breakdown::read_only && call != Disk::Call::read) {
        fail(std::errc::read_only_file_system);
      }
      ++(call == Disk::Call::read ? job_.reads_ : job_.changes_);
      if (target.full && call == Disk::Call::write) fail(std::errc::no_space_on_device);
      if (!target.fits_records) require_room(call);
      if (site_.chance(target.failure_rate)) fail(std::errc::io_error);
    });
    auto* const outer_names = std::exchange(
        target.disk.cached, job_.plan_.cached_names ? &job_.cached_names_[&target.disk] : nullptr);
    if (place == Place::archive && !has_waited) {
      target.disk.before_piece = [&](Disk::Call call) {
        const double alone_s = call == Disk::Call::read ? target.read_s : target.write_s;
        if (alone_s > 0) throw Postponed{alone_s * static_cast<double>(count_at_archive())};
      };
    }
    double delay_s = 0;
    try {
      queue.front()(target.disk);
    } catch (const Died&) {
    } catch (const Postponed& postponed) {
      delay_s = postponed.delay_s;
    }
    target.disk.before_piece = nullptr;
    target.disk.cached = outer_names;
    target.disk.before = std::move(outer);
    if (delay_s > 0)
      return job_.later(now_s() + delay_s, *this, [this, place] { serve(place, true); });
    queue.pop_front();
    if (!queue.empty()) serve_later(place);
  }

  std::int64_t count_at_archive() const {
    return std::ranges::count_if(job_.ranks_, [](const auto& rank) {
      return !rank->queues_[static_cast<std::size_t>(Place::archive)].empty();
    });
  }

  static void fail(std::errc code) { throw std::system_error(std::make_error_code(code)); }

  Job& job_;
  Site& site_;
  int number_;
  double alarm_s_ = 0;
  std::array<std::deque<std::function<void(FileSystem&)>>, kPlaces> queues_;
};

Job::Job(Site& site, JobPlan plan, Observer& observer)
    : site_(site), plan_(std::move(plan)), observer_(observer), launched_s_(site.now_s()) {
  std::vector<Machine> machines;
  for (const int machine : plan_.machines) {
    const std::string rack = plan_.racks.empty() ? "" : plan_.racks.substr(machine, 1);
    machines.push_back({std::to_string(machine), rack, {}, plan_.has_members ? machine : 0});
  }
  for (int rank = 0; rank < plan_.ranks; ++rank) {
    const auto place = static_cast<int>(std::ssize(machines) * rank / plan_.ranks);
    machines[place].ranks.push_back(rank);
    ranks_.push_back(std::make_unique<Rank>(*this, rank, place));
  }
  if (site.bug == Bug::no_majority_rule) plan_.settings.forced = true;
  Settings settings = plan_.settings;
  settings.read_stage = [](std::int64_t step, std::span<const std::byte> ledger) {
    const auto given_up = ledger.empty() ? 0 : from_bytes<std::int64_t>(ledger, "ledger");
    Stage stage{step, given_up == kFinished ? 0 : given_up};
    stage.is_finished = given_up == kFinished;
    return stage;
  };
  if (site.bug == Bug::one_copy) settings.copies = 1;
  coordinator_ = std::make_unique<Coordinator>(*ranks_[0], ranks_[0]->participant,
                                               Placement(std::move(machines)), settings);
  note(fmt::format("starts on {}, with vote {}", fmt::join(plan_.machines, " "),
                   plan_.settings.vote));
  const auto tree = std::make_shared<CallTree>(call_tree(coordinator_->cluster().placement()));
  for (const auto& rank : ranks_) rank->participant.calls().join(tree);
  client_ = client();
  ranks_[0]->wake();
}

Job::~Job() = default;

void Job::note(const std::string& text) const {
  site_.note(fmt::format("job of {:.3f}: {}", launched_s_, text));
}

Incarnation Job::incarnation() const { return coordinator_->incarnation(); }

int Job::working_machines() const {
  int count = 0;
  for (int m = 0; m < std::ssize(plan_.machines); ++m) {
    count += coordinator_->cluster().placement().is_excluded(m) ? 0 : 1;
  }
  return count;
}

std::size_t Job::most_peers() const {
  std::size_t most = 0;
  for (const auto& rank : ranks_) most = std::max(most, rank->peers.size());
  return most;
}

void Job::later(double time_s, Rank& rank, std::function<void()> action) {
  site_.at(time_s, [this, &rank, action = std::move(action)] {
    if (paused_) postponed_.emplace_back([=, this, &rank] { later(0, rank, action); });
    if (paused_ || dead_) return;
    action();
    if (!dead_) rank.wake();
    if (client_.done()) client_.result();
  });
}

void Job::resume() {
  paused_ = false;
  for (const auto& retry : std::exchange(postponed_, {})) retry();
}

SetId Job::offer(std::int64_t step, std::int64_t more_bytes) {
  const SetId id{incarnation(), ++serial_, step};
  for (const auto& rank : ranks_) {
    Coded coded{{rank->box},
                {{}},
                {to_bytes(Stamp{id, rank->box, Buffer(plan_.padding_bytes + more_bytes)})}};
    // The other ranks get there a little later than rank 0.
    later(site_.now_s() + 2e-3, *rank,
          [&participant = rank->participant, step, coded] { participant.offer(step, coded); });
  }
  return id;
}

void Job::expect(const Item& item) {
  for (const auto& rank : ranks_) {
    rank->loaded.clear();
    rank->participant.expect({{item}, {rank->box}},
                             [&loaded = rank->loaded](auto&, auto&, auto& sections) {
                               loaded.push_back(from_bytes<Stamp>(sections[0], "stamp"));
                             });
  }
}

void Job::check_loaded(const SetId& id) const {
  for (const auto& rank : ranks_) {
    std::int64_t covered = 0;
    for (const Stamp& stamp : rank->loaded) {
      const std::int64_t overlap = volume(intersect(stamp.box, rank->box).extent);
      if (stamp.set != id) throw Violation{"a restart mixed epochs"};
      if (overlap == 0) throw Violation{"a rank read a piece that it did not need"};
      covered += overlap;
    }
    if (covered != volume(rank->box.extent)) throw Violation{"a restart left part of a rank unset"};
  }
}

Task<> Job::extend_series(SeriesIndex& series, std::int64_t step) {
  series.parts.push_back({offer(step, plan_.lasting_bytes), {step}});
  co_await coordinator_->keep(series.parts.back().set, series.item,
                              plan_.settings.of_series(series));
  if (series.parts.size() <= plan_.most_parts) co_return;
  const std::vector oldest(1, series.parts.front().set);
  series.parts.erase(series.parts.begin());
  if (plan_.stall_rate > 0 && site_.chance(plan_.stall_rate))
    ranks_[site_.below(ranks_.size())]->stalled_until_s = site_.now_s() + 0.9 * plan_.hung_after_s;
  co_await coordinator_->drop_parts(oldest);
}

Task<> Job::client() {
  try {
    auto task = plan_.only_tends ? tend() : work();
    co_await task;
    finished_ = true;
  } catch (const Error& error) {
    failure_ = error.what();
    note(failure_);
  }
}

Task<> Job::tend() {
  const Cluster& cluster = coordinator_->cluster();
  const request::Join join{{plan_.settings.vote, site_.random()}};
  auto round = cluster.calls().ask_all(cluster.ranks(), join, cluster.deadline_s());
  co_await round;
  OtherRuns& others = coordinator_->other_runs();
  others.list_again();
  while (others.has_unmaintained()) co_await others.maintain_next();
}

Task<> Job::work() {
  const std::vector<Item> items(1, item_named("state"));
  expect(items[0]);
  try {
    auto started = coordinator_->start();
    failed_before_ = co_await started;
  } catch (const Error& error) {
    observer_.refused(*this, error);
    throw;
  }
  if (newest()) check_loaded(newest()->id());
  note("runs as " + folder_name(incarnation()));
  observer_.started(*this);
  std::vector<SeriesIndex> series;
  if (plan_.has_series) {
    series = newest()
                 ? newest()->series
                 : std::vector(
                       1, SeriesIndex{{"frames", ItemKind::series, 4, {1, 1, kCells}}, 2, 0, {}});
    if (!newest()) {
      series[0].has_own_copies = plan_.series_copies.has_value();
      series[0].copies = plan_.series_copies.value_or(plan_.settings.of_kept().wanted);
    }
    for (const auto& part : series.at(0).parts) {
      if (!plan_.reads_series) break;
      expect(series[0].item);
      const bool found = co_await coordinator_->recall_part(part.set);
      observer_.recalled(*this, part.set, found);
      if (found) check_loaded(part.set);
    }
  }
  const std::vector<PieceSet> sets = newest() ? newest()->sets : std::vector<PieceSet>();
  if (sets.size() > 1 && plan_.reads_results) {
    const PieceSet& kept = sets.back();
    expect(kept.items[0]);
    co_await coordinator_->recall(kept.items[0].name);
    check_loaded(kept.id);
  }

  if (plan_.tends_others) coordinator_->tend_other_runs();
  co_await coordinator_->begin_upkeep();
  std::int64_t step = newest() ? newest()->id().step : 0;
  Summary summary;
  if (newest()) summary.ledger = plan_.starts_over ? to_bytes(step) : newest()->summary.ledger;
  for (int save = 0; save < plan_.saves; ++save) {
    co_await ranks_[0]->participant.scheduler().sleep(plan_.pause_s + site_.uniform(0.01, 1));
    step += 1 + site_.below(20);
    const auto held = plan_.holds_commits ? std::optional(offer(step)) : std::nullopt;
    if (site_.chance(plan_.keep_rate)) {
      const Item snapshot = item_named(fmt::format("snapshot {}", site_.below(3)));
      co_await coordinator_->keep(offer(step, plan_.lasting_bytes), snapshot,
                                  plan_.settings.of_kept());
    }
    if (plan_.has_series) co_await extend_series(series[0], step);
    if (plan_.finishes && save + 1 == plan_.saves) summary.ledger = to_bytes(kFinished);
    const double begun_s = site_.now_s();
    // GCC 12 evaluates both arms of a conditional within a `co_await`.
    const SetId state = held ? *held : offer(step);
    const bool saved = co_await coordinator_->save(state, items, summary, series);
    if (!saved) continue;
    note("saved " + set_name(newest()->id()));
    observer_.saved(*this, begun_s);
  }
  auto others = coordinator_->complete_other_runs(plan_.others_s);
  co_await others;
  co_await coordinator_->complete_own_copies();
  co_await coordinator_->rest();
  if (plan_.doubts_archive) coordinator_->archiver().doubt_all();
  archived_ = co_await coordinator_->drain();
  if (archived_ && plan_.settings.has_archive && newest()) observer_.archived(*this);
  if (plan_.reads_results) co_await coordinator_->require_results();
  if (plan_.finishes) co_await coordinator_->retire();
  if (plan_.records_end) co_await coordinator_->end();
  observer_.finished(*this);
}

}  // namespace sbx::checkpoint::simulation
