#include "launch/mending/mending_service.hpp"

#include <asio/post.hpp>
#include <thread>

#include "base/environment.hpp"

namespace sbx::launch {
namespace {

/// More reads are dropped, as a lost message would be.
constexpr int kMostJobs = 256;

}  // namespace

MendingService::MendingService(asio::io_context& io, const Settings& settings, MemberId self,
                               const std::filesystem::path& store, Send send)
    : io_(io),
      send_(std::move(send)),
      mender_(settings, self, base::environment_text("SBX_RACK"), *this),
      files_(checkpoint::posix_file_system(store)),
      rescue_(*files_, store) {}

template <class Work, class Then>
void MendingService::on_disk(Work work, Then then) {
  ++jobs_;
  asio::post(disk_thread_, [this, work = std::move(work), then = std::move(then)] {
    decltype(work()) result{};
    try {
      result = work();
    } catch (const std::exception&) {
      // The ranks report a failing disk, and go round it.
    }
    asio::post(io_, [then, result = std::move(result)] { then(result); });
    --jobs_;
  });
}

bool MendingService::receive(MemberId from, const Message& message) {
  if (const auto* note = std::get_if<CensusNote>(&message)) {
    mender_.receive(from, *note);
  } else if (const auto* chunk = std::get_if<Chunk>(&message)) {
    mender_.receive(from, *chunk);
  } else if (const auto* asked = std::get_if<ChunkAsk>(&message)) {
    if (jobs_ >= kMostJobs) return true;
    const ChunkAsk ask = *asked;
    on_disk([this, ask] { return std::optional(rescue_.read(ask.piece, ask.offset, kChunkBytes)); },
            [this, from, ask](const auto& bytes) {
              send_(from, Chunk{ask, bytes});
            });
  } else {
    return false;
  }
  return true;
}

void MendingService::list(std::uint64_t view) {
  on_disk([this] { return rescue_.list(); },
          [this, view](const auto& held) { mender_.listed(view, held); });
}

void MendingService::write(const Chunk& chunk, bool is_last) {
  on_disk(
      [this, chunk, is_last] {
        rescue_.write(chunk.ask.piece, chunk.ask.offset, chunk.bytes.value(), is_last);
        return true;
      },
      [this](bool succeeded) { mender_.written(succeeded); });
}

void MendingService::clear(Time patience) {
  on_disk([this] { return rescue_.clear(), true; }, [](bool /*succeeded*/) {});
  for (Time waited{0}; is_on_disk() && waited < patience; ++waited)
    std::this_thread::sleep_for(Time{1});
}

}  // namespace sbx::launch
