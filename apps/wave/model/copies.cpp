#include "model/copies.hpp"

#include <algorithm>
#include <span>
#include <vector>

#include "file.hpp"

namespace wave {

void check_copies(const Team& team, const Model& model) {
  const auto* file = std::get_if<FileModel>(&model);
  if (file == nullptr) return;
  std::vector<std::uint64_t> stamps(team.size());
  team.agree([&] { stamps[team.rank()] = File::open(file->path).stamp(); });
  team.sum_each(stamps);
  const auto own = stamps[team.rank()];
  const auto readers = std::ranges::count(stamps, own);
  if (readers == team.size()) return;

  const auto first_reader = std::ranges::find(stamps, own) - stamps.begin();
  const auto part = std::ranges::count(std::span(stamps).first(team.rank()), own);
  std::vector<std::uint64_t> digests(team.size());
  team.agree([&] { digests[first_reader] = digest_file(file->path, part, readers); });
  team.sum_each(digests);
  team.agree([&] {
    if (digests[first_reader] == digests[0]) return;
    throw bad_input("{} differs between the machines of ranks 0 and {}; copy one file to all",
                    file->path.string(), team.rank());
  });
}

}  // namespace wave
