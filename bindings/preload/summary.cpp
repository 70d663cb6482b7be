#include "preload/summary.hpp"

#include <fmt/format.h>
#include <mpi.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "preload/call.hpp"
#include "preload/step.hpp"

namespace sbx::preload {
namespace {

constexpr auto kKinds = static_cast<std::size_t>(Count::end);
std::array<std::atomic<std::int64_t>, kKinds> counts;

struct Totals {
  std::array<std::int64_t, kKinds> values{};
  std::int64_t operator[](Count count) const { return values.at(static_cast<std::size_t>(count)); }
  [[nodiscard]] double megabytes(Count count) const {
    return 1e-6 * static_cast<double>((*this)[count]);
  }
};

constexpr std::pair<Count, const char*> kReasons[] = {
    {Count::one_machine, "their ranks are all on one machine"},
    {Count::too_few_calls, "the first calls on a communicator are only timed"},
    {Count::small_calls, "they are too small to gain"},
    {Count::fast_link, "the link is faster than the codec"},
    {Count::no_gain, "compression was tried, and was no faster"},
    {Count::not_understood,
     "they are in place, new, or not blocks of reals (MPI_BYTE needs SBX_BYTES)"},
};

void say(const std::string& line) { fmt::print(stderr, "sbx preload: {}\n", line); }

std::string accuracy(const Settings& settings) {
  if (!settings.lossy()) return "lossless";
  std::string text = "lossy";
  if (settings.relative_error > 0) text += fmt::format(", relative {}", settings.relative_error);
  if (settings.absolute_error > 0) text += fmt::format(", absolute {}", settings.absolute_error);
  return text;
}

void print_for_runs(const Totals& totals, const Settings& settings) {
  say(fmt::format("{} all-to-all calls and {} of FFTW's MPI_Sendrecv calls went through the Run",
                  totals[Count::calls_of_runs], totals[Count::swaps_of_runs]));
  if (settings.lossy())
    say("the stated bound was ignored, as a program with sbx has its tolerance");
}

void print(const Totals& totals, const Settings& settings) {
  if (yields_to_runs()) return print_for_runs(totals, settings);
  say(fmt::format("{} of {} all-to-all calls went through sbx ({})",
                  totals[Count::calls_through_sbx], totals[Count::calls], accuracy(settings)));
  if (totals[Count::bytes_sent] > 0) {
    const double raw = totals.megabytes(Count::bytes_raw);
    const double sent = totals.megabytes(Count::bytes_sent);
    say(fmt::format("between machines, {:.1f} MB went as {:.1f} MB: {:.2f}x smaller", raw, sent,
                    raw / sent));
  }
  for (const auto& [count, reason] : kReasons) {
    if (totals[count] > 0) say(fmt::format("{} went straight to MPI: {}", totals[count], reason));
  }
  if (totals[Count::bytes_in_sendrecv] > totals[Count::bytes_raw]) {
    say(
        fmt::format("{:.1f} MB went around sbx in MPI_Sendrecv, as FFTW's transposes do in place "
                    "and often out of place. sbx takes those of a shared libfftw3_mpi, on up to 64 "
                    "ranks, once a bound is stated, and on any number under a Run",
                    totals.megabytes(Count::bytes_in_sendrecv)));
  }
  if (totals[Count::nonblocking_calls] > 0) {
    say("MPI_Ialltoall(v) calls went around sbx, which takes blocking ones only");
  }
  if (totals[Count::calls] == 0) say("if this program transposes, its transposes went around sbx");
}

}  // namespace

void add(Count count, std::int64_t amount) {
  counts.at(static_cast<std::size_t>(count)).fetch_add(amount, std::memory_order_relaxed);
}

void print_summary(const Settings& settings) {
  Totals mine;
  std::ranges::copy(counts, mine.values.begin());
  Totals all;
  MPI_Reduce(mine.values.data(), all.values.data(), kKinds, MPI_INT64_T, MPI_SUM, 0,
             MPI_COMM_WORLD);
  if (rank_in(MPI_COMM_WORLD) == 0) print(all, settings);
}

}  // namespace sbx::preload
