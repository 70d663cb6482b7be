// A program of several runs, which can be cut short at any of its moments.
#pragma once

#include <gtest/gtest.h>

#include <csignal>
#include <cstring>
#include <list>
#include <thread>

#include "membrane.hpp"
#include "sbx/job.hpp"
#include "sbx/turns.hpp"

namespace sbx::test {

constexpr std::int64_t kSteps = 120;

/// Unwinding waits for no save, so it stands for a kill.
struct Crash {};

/// Its values count its steps.
struct Counter {
  Counter(MPI_Comm comm, const Options& options) : run(comm, options) {
    int rank = 0;
    int size = 0;
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
    run.protect(Field<double>{
        .name = "u", .values = u, .grid = {size, 1, 2}, .box = {{rank, 0, 0}, {1, 1, 2}}});
    run.no_inputs();
    const auto save = [this] {
      const auto bytes = std::as_bytes(std::span(&image, 1));
      return std::vector(bytes.begin(), bytes.end());
    };
    run.protect(Bytes{"image", save,
                      [this](auto bytes) { std::memcpy(&image, bytes.data(), sizeof image); }});
  }
  void add(double source) { u = {u[0] + source, u[1] + source}; }
  Counter& begin() {
    first = run.begin({.sources = [](std::int64_t) { return std::vector{1.0}; },
                       .advance = [this](std::span<const double> sources) { add(sources[0]); },
                       .energy = [this] { return 2 * u[0] * u[0]; }});
    return *this;
  }
  void drain() {
    while (run.step()) {
    }
    run.finish();
  }
  void end() {
    run.end_here();
    run.finish();
  }

  std::array<double, 2> u{};
  double image = 0;
  std::int64_t first = 0;
  Run run;
};

/// One start of a program.
struct Job {
  Counter& make(const char* name, std::int64_t every_steps, std::int64_t steps = kSteps,
                MPI_Comm comm = MPI_COMM_WORLD) {
    Options options{.steps = steps, .compress = Compress::lossless, .progress = nullptr};
    if (every_steps > 0) {
      options.checkpoint = {.folder = folder / name,
                            .fingerprint = names_runs ? name : "",
                            .every_steps = every_steps,
                            .copies = 1,
                            .archive = has_archives ? folder / "archives" / name : ""};
    }
    return runs.emplace_front(comm, options);
  }
  /// A moment at which the job may be cut short.
  void pass() {
    if (first != nullptr) *first = runs.back().first;
    // Time for the saves.
    for (int i = 0; i < 4; ++i) {
      runs.back().run.progress();
      std::this_thread::sleep_for(std::chrono::microseconds(100));
    }
    if (--moments_left != 0) return;
    if (!by_signal) throw Crash();
    if (world_rank() == 2) std::raise(SIGUSR1);
  }
  /// The top of a loop in which these take turns.
  bool next(auto&... members) {
    (turns.add(members.run), ...);
    return turns.next();
  }
  bool step(Counter& counter) {
    const bool stepped = counter.run.step();
    pass();
    return stepped;
  }
  void drain(std::initializer_list<Counter*> counters) {
    for (Counter* counter : counters) {
      counter->drain();
      pass();
    }
  }

  std::filesystem::path folder;
  std::int64_t moments_left = -1;
  bool by_signal = false;
  std::int64_t* first = nullptr;  ///< Where the eldest run resumed.
  bool names_runs = true;
  bool has_archives = false;
  std::list<Counter> runs{};
  Turns turns{};
};

/// Ranks 0 and 1, or rank 2.
inline MPI_Comm part_of_world() {
  static MPI_Comm part = [] {
    MPI_Comm made = MPI_COMM_NULL;
    sbx::join_job(MPI_COMM_WORLD, sbx::Teams::independent);
    MPI_Comm_split(MPI_COMM_WORLD, world_rank() / 2, -world_rank(), &made);
    return made;
  }();
  return part;
}

using Program = double (*)(Job&);

/// Both are stepped in each turn.
inline bool step_both(Job& job, Counter& first, Counter& second) {
  const bool stepped = job.step(first);
  return job.step(second) && stepped;
}

inline double correlate(Job& job, Counter& first, Counter& second) {
  while (job.next(first, second) && step_both(job, first, second))
    second.image += first.u[0] * second.u[0];
  job.drain({&first, &second});
  return second.image;
}

inline void crash(Program program, const Folder& folder, std::int64_t moments) {
  const auto start = [&] {
    Job job{folder.path, moments};
    program(job);
  };
  EXPECT_THROW(start(), Crash);
}

/// The same, but the saves that are under way are completed.
inline void drop(Program program, const Folder& folder, std::int64_t moments) {
  Job job{folder.path, moments};
  EXPECT_THROW(program(job), Crash);
}

inline auto resumed(Program program, const Folder& folder) {
  return [=, &folder] {
    Job job{folder.path};
    return program(job);
  };
}

}  // namespace sbx::test
