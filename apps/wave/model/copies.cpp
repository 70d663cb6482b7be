#include "model/copies.hpp"

#include <algorithm>
#include <set>
#include <span>
#include <vector>

#include "file.hpp"

namespace wave {

namespace fs = std::filesystem;

void require_same_file(const Team& team, const fs::path& path) {
  std::vector<std::uint64_t> stamps(team.size());
  team.agree([&] { stamps[team.rank()] = File::open(path).stamp(); });
  team.sum_each(stamps);
  const auto own = stamps[team.rank()];
  const auto readers = std::ranges::count(stamps, own);
  if (readers == team.size()) return;

  const auto first_reader = std::ranges::find(stamps, own) - stamps.begin();
  const auto part = std::ranges::count(std::span(stamps).first(team.rank()), own);
  std::vector<std::uint64_t> digests(team.size());
  team.agree([&] { digests[first_reader] = digest_file(path, part, readers); });
  team.sum_each(digests);
  team.agree([&] {
    if (digests[first_reader] == digests[0]) return;
    throw bad_input("{} differs between the machines of ranks 0 and {}; copy one file to all",
                    path.string(), team.rank());
  });
}

Copies::Copies(Model model) : model_(std::move(model)) {
  auto* file = std::get_if<FileModel>(&model_);
  if (file == nullptr) return;
  files_ = {file->path};
  file->also_reads = [this, known = std::set<fs::path>()](const fs::path& path) mutable {
    if (known.empty()) known.insert(fs::weakly_canonical(files_.front()));
    if (known.insert(fs::weakly_canonical(path)).second) files_.push_back(path);
  };
}

void Copies::check(const Team& team) const {
  if (!std::holds_alternative<FileModel>(model_)) return;
  const auto count = static_cast<std::size_t>(team.max(static_cast<double>(files_.size())));
  for (std::size_t i = 0; i < count; ++i) {
    team.agree([&] {
      if (i < files_.size()) return;
      throw bad_input("{} refers to a file that the machine of rank {} lacks; copy it there",
                      files_.front().string(), team.rank());
    });
    require_same_file(team, files_[i]);
  }
}

}  // namespace wave
