#include "output/root_files.hpp"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

namespace wave {

bool RootFiles::write(const std::string& name, const std::string& origin, const RootFile& file,
                      const GoesOn& goes_on) {
  std::optional<Draft> draft;
  const auto line_bytes = std::max<std::int64_t>(file.line_bytes, 1);
  std::int64_t line = 0;
  if (folder_ != nullptr) {
    const std::string head = file.head(draft.emplace(folder_->draft_of(name, origin, file.is_new)));
    if (draft->size() == 0) draft->put_head(head);
    line = (draft->size() - std::ssize(head)) / line_bytes;
  }
  for (Stopwatch watch;;) {
    const auto count = std::max<std::int64_t>(pace_.batch_bytes() / line_bytes, 1);
    const auto batch = team_.broadcast(std::vector{line, std::min(line + count, file.lines)});
    for (line = batch[0]; line < batch[1];)
      line += file.append(line, batch[1] - line, draft ? &*draft : nullptr);
    if (line >= file.lines) break;
    if (draft) draft->commit();
    pace_.note((line - batch[0]) * line_bytes, std::exchange(watch, {}).seconds());
    if (!goes_on()) return false;
  }
  if (draft) {
    draft->put_head(file.head(*draft));
    folder_->publish(*draft, name, origin);
  }
  return true;
}

}  // namespace wave
