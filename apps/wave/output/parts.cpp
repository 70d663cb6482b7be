#include "output/parts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <deque>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>

#include "base/npy_header.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;

constexpr const char* kReceiptSuffix = ".receipt";
/// Thousands of ranks may share one disk.
constexpr std::int64_t kFirstBatchBytes = 16 << 10;

std::string file_of(std::int64_t part) { return fmt::format("{}.npy", part); }

std::string head_of(const Box& box, int value_bytes) {
  const auto [x, y, z] = box.extent;
  return sbx::base::npy_header(value_bytes, std::array<std::int64_t, 4>{2, x, y, z});
}

/// The parts that one rank writes, one after another. Only `fetch` is collective.
class OwnParts {
 public:
  /// It holds about `most_values` at a time.
  OwnParts(const Tiling& tiling, fs::path folder, fs::path progress, const Levels& levels,
           std::int64_t most_values)
      : boxes_(tiling.boxes),
        folder_(std::move(folder)),
        progress_(std::move(progress)),
        levels_(levels),
        most_values_(most_values) {}

  void add(std::int64_t part) {
    std::string proof;
    std::ifstream(progress_ / (file_of(part) + kReceiptSuffix)) >> proof;
    if (is_proven(folder_ / file_of(part), proof)) {
      proofs_.emplace_back(part, proof);
    } else {
      left_.push_back(part);
    }
  }

  /// Writes the values in hand for about `seconds`, and returns whether that time has run out.
  bool write(Pace& pace, double seconds) {
    for (const Stopwatch round; !left_.empty();) {
      if (!draft_) open();
      if (written_bytes() == 2 * level_bytes()) {
        finish();
        continue;
      }
      if (in_hand_.empty()) break;
      if (round.seconds() > seconds) return true;
      const Stopwatch watch;
      const auto bytes = std::min(pace.batch_bytes(), std::ssize(in_hand_));
      draft_->append(in_hand_.first(bytes));
      in_hand_ = in_hand_.subspan(bytes);
      draft_->commit();
      pace.note(bytes, watch.seconds());
    }
    return false;
  }

  [[nodiscard]] bool is_finished() const { return left_.empty(); }
  [[nodiscard]] bool wants(int level) const {
    return !left_.empty() && in_hand_.empty() && written_bytes() / level_bytes() == level;
  }

  /// If this rank wants the level, it gets whole planes, from the one that it has come to.
  void fetch(int level) {
    if (!wants(level)) return void(levels_.get(level, {}));
    Box box = boxes_[left_.front()];
    const auto plane = box.extent[1] * box.extent[2];
    const auto offset = written_bytes() % level_bytes();
    const auto planes_done = offset / (plane * levels_.value_bytes);
    box.origin[0] += planes_done;
    box.extent[0] = std::clamp<std::int64_t>(most_values_ / plane, 1, box.extent[0] - planes_done);
    in_hand_ = levels_.get(level, box).subspan(offset % (plane * levels_.value_bytes));
  }

  /// Of the finished parts, by their numbers.
  [[nodiscard]] const auto& proofs() const { return proofs_; }

 private:
  void open() {
    const std::string head = head_of(boxes_[left_.front()], levels_.value_bytes);
    Draft& draft = draft_.emplace(progress_ / file_of(left_.front()));
    if (draft.size() == 0) draft.put_head(head);
    head_bytes_ = std::ssize(head);
  }

  void finish() {
    const fs::path path = folder_ / file_of(left_.front());
    fs::create_directories(folder_);
    draft_.value().finish(path);
    const std::string proof = draft_.value().proof(path);
    std::ofstream(progress_ / (file_of(left_.front()) + kReceiptSuffix)) << proof << '\n';
    proofs_.emplace_back(left_.front(), proof);
    draft_.reset();
    left_.pop_front();
  }

  [[nodiscard]] std::int64_t level_bytes() const {
    return sbx::volume(boxes_[left_.front()].extent) * levels_.value_bytes;
  }
  [[nodiscard]] std::int64_t written_bytes() const { return draft_.value().size() - head_bytes_; }

  const std::vector<Box>& boxes_;
  fs::path folder_;
  fs::path progress_;
  const Levels& levels_;
  std::int64_t most_values_;
  std::deque<std::int64_t> left_;
  std::optional<Draft> draft_;  ///< Of the first that is left.
  std::int64_t head_bytes_ = 0;
  std::span<const std::byte> in_hand_;  ///< What comes next in it.
  std::vector<std::pair<std::int64_t, std::string>> proofs_;
};

}  // namespace

// A part is on its machine, or on a file system that all share. Machines with their own disks may
// each have a copy of it, but a list must name one that is there.
bool has_parts(const Team& team, const fs::path& out, const std::string& name) {
  std::string list;
  if (team.is_root()) {
    const auto file = File::reopen(out / name);
    list = fmt::format("{:016x}\n{}", file.stamp(), file.head(file.size()));
  }
  list = team.broadcast(std::move(list));
  const std::string stamp = list.substr(0, list.find('\n'));
  const auto parts = nlohmann::json::parse(list.substr(stamp.size())).at("parts");
  constexpr double kByAny = 1;
  constexpr double kByItsMachine = 2;
  std::vector<double> seen(parts.size());
  const auto machine = machine_name();
  for (int i = 0; i < std::ssize(parts); ++i) {
    const bool is_own = parts[i].at("machine") == machine;
    if (!is_own && i % team.size() != team.rank()) continue;
    if (is_proven(out / parts[i].at("file").get<std::string>(), parts[i].value("stamp", "")))
      seen[i] = is_own ? kByItsMachine : kByAny;
  }
  // The last says what every part needs.
  const bool has_own_disk = team.is_first_on_machine() && !is_proven(out / name, stamp);
  seen.push_back(has_own_disk ? kByItsMachine : kByAny);
  team.max_each(seen);
  return std::ranges::min(seen) >= seen.back();
}

PartsWriter::PartsWriter(const Team& team, const Setup& setup, const Index3& grid,
                         const Stopwatch& since_start, const std::function<void()>& meanwhile)
    : team_(team),
      setup_(setup),
      grid_(grid),
      meanwhile_(meanwhile),
      folders_(team, setup.options.checkpoint.folder, setup.folder ? setup.folder->start() : "",
               meanwhile),
      pace_(since_start, kFirstBatchBytes) {}

// A part goes to a machine that has it, or else has begun it. Among equals its usual rank wins.
std::vector<std::int64_t> PartsWriter::claim_parts(const Tiling& tiling) const {
  const fs::path progress = folders_.progress_of(tiling.folder);
  const std::int64_t ranks = team_.size();
  const std::array<std::string, 2> suffixes{Draft::kNoteSuffix, kReceiptSuffix};
  std::vector<double> bids(tiling.boxes.size());
  const auto bid = [&](std::int64_t part, const std::function<bool(const std::string&)>& is_here) {
    int got = 0;
    for (int i = 0; i < 2; ++i) got = is_here(file_of(part) + suffixes.at(i)) ? i + 1 : got;
    const auto merit = 2 * got + (part % ranks == team_.rank() ? 1 : 0);
    bids[part] = std::max<double>(bids[part], merit * ranks + team_.rank());
  };
  std::error_code none;
  for (std::int64_t part = team_.rank(); part < std::ssize(bids); part += ranks)
    bid(part, [&](const std::string& name) { return fs::exists(progress / name, none); });
  for (const auto& entry : team_.is_first_on_machine() ? fs::directory_iterator(progress, none)
                                                       : fs::directory_iterator()) {
    const std::string found = entry.path().filename();
    std::int64_t part = -1;
    std::from_chars(found.data(), found.data() + found.size(), part);
    if (part >= 0 && part < std::ssize(bids))
      bid(part, [&](const std::string& name) { return name == found; });
  }
  team_.max_each(bids);
  // The ranks of a machine share what its first one has won for it.
  const auto& machines = team_.machines();
  const int machine = machines[team_.rank()];
  const auto ranks_here = std::ranges::count(machines, machine);
  const auto place = std::count(machines.begin(), machines.begin() + team_.rank(), machine);
  std::vector<std::int64_t> own;
  for (std::int64_t part = 0; part < std::ssize(bids); ++part) {
    const auto winner = std::llround(bids[part]) % ranks;
    if (winner == part % ranks ? winner == team_.rank()
                               : machines[winner] == machine && part % ranks_here == place)
      own.push_back(part);
  }
  return own;
}

// The list is published last, and names one folder, whose name holds the origin of all its parts.
bool PartsWriter::write(std::int64_t step, const std::string& name, const std::string& origin,
                        const Levels& levels, const GoesOn& goes_on) {
  constexpr std::int64_t kLeastValuesInHand = 1 << 20;
  const auto& out = setup_.options.checkpoint.folder;
  const auto& homes = setup_.decomposition.homes();
  const Tiling tiling = folders_.open(step, origin, levels.is_new, {homes.begin(), homes.end()});
  const auto claimed =
      levels.is_new ? std::vector<std::int64_t>{team_.rank()} : claim_parts(tiling);
  OwnParts own(tiling, out / tiling.folder, folders_.progress_of(tiling.folder), levels,
               std::max(sbx::volume(setup_.home.extent), kLeastValuesInHand));
  for (bool is_first = true;; is_first = false) {
    bool is_late = false;
    const auto write_a_round = [&] {
      if (is_first) std::ranges::for_each(claimed, [&](auto part) { own.add(part); });
      is_late = own.write(pace_, pace_.round_s());
    };
    team_.agree(write_a_round, meanwhile_);
    const auto flag = [](bool is_so) { return is_so ? 1.0 : 0.0; };
    std::array any{flag(own.wants(0)), flag(own.wants(1)), flag(!own.is_finished()), flag(is_late)};
    team_.max_each(any);
    if (any[2] == 0) break;
    if (any[3] > 0 && !goes_on()) return false;
    for (const int level : {0, 1}) {
      if (any.at(level) > 0) own.fetch(level);
    }
  }
  team_.agree(
      [&] {
        if (own.proofs().empty()) return;
        folders_.note_whole(tiling.folder);
        for (const auto& path : {out / tiling.folder, out}) File::reopen(path).sync();
      },
      meanwhile_);
  const std::string mine = nlohmann::json::array({machine_name(), own.proofs()}).dump();
  const auto all = team_.gather(std::as_bytes(std::span(mine)));
  team_.agree(
      [&] {
        if (team_.is_root())
          setup_.folder->write(name, list_of(tiling, all, levels.value_bytes), origin);
      },
      meanwhile_);
  folders_.tidy(step);
  return true;
}

std::string PartsWriter::list_of(const Tiling& tiling,
                                 std::span<const std::vector<std::byte>> reports,
                                 int value_bytes) const {
  nlohmann::json list{{"grid", grid_}};
  for (const auto& bytes : reports) {
    const auto report = nlohmann::json::parse(
        std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
    for (const auto& proof : report.at(1)) {
      const auto part = proof.at(0).get<std::int64_t>();
      const Box& box = tiling.boxes.at(part);
      list["parts"][part] = {{"machine", report.at(0)},
                             {"stamp", proof.at(1)},
                             {"bytes", std::ssize(head_of(box, value_bytes)) +
                                           2 * sbx::volume(box.extent) * value_bytes},
                             {"file", (fs::path(tiling.folder) / file_of(part)).string()},
                             {"origin", box.origin}};
    }
  }
  return list.dump() + '\n';
}

}  // namespace wave
