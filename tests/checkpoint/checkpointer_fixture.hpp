// The checkpointer on real MPI and real files. Each rank is a machine of its own.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <csignal>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "checkpoint/checkpointer.hpp"
#include "comm/communicator.hpp"
#include "comm/wait.hpp"
#include "store/catalog.hpp"

namespace sbx::checkpoint {

namespace fs = std::filesystem;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

inline constexpr Index3 kGrid{13, 40, 331};

inline int rank_in(MPI_Comm comm = MPI_COMM_WORLD) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  return rank;
}

/// A toy solver whose state at any step is known.
struct Client {
  Client(MPI_Comm comm, const Options& options, int axis = 0)
      : checkpointer(comm, options), rank(rank_in(comm)) {
    int size = 0;
    MPI_Comm_size(comm, &size);
    box.extent = kGrid;
    box.origin[axis] = kGrid[axis] * rank / size;
    box.extent[axis] = kGrid[axis] * (rank + 1) / size - box.origin[axis];
    u.resize(volume(box.extent));
    u_previous.resize(u.size());
    c2_dt2.assign(u.size(), 0.05);
    checkpointer.protect(WavePair<double>{"wave", u, u_previous, kGrid, box, {1, 1, 1}, 1, c2_dt2});
    checkpointer.protect(Bytes{"notes", [this] { return std::vector(1, std::byte(rank)); },
                               [this](auto bytes) { notes.push_back(int(bytes[0])); }});
  }

  std::vector<double> exact(std::int64_t at) const {
    std::vector<double> values;
    for (auto i = box.origin[0]; i < box.origin[0] + box.extent[0]; ++i) {
      for (auto j = box.origin[1]; j < box.origin[1] + box.extent[1]; ++j) {
        for (auto k = box.origin[2]; k < box.origin[2] + box.extent[2]; ++k) {
          values.push_back(std::sin(0.2 * double(at + 2 * i + 3 * j) + 0.31 * double(k)));
        }
      }
    }
    return values;
  }

  Restored restore() {
    Restored restored = checkpointer.restore();
    step = restored.moment.step;
    return restored;
  }

  Moment moment() {
    std::ranges::copy(exact(step), u.begin());
    std::ranges::copy(exact(step - 1), u_previous.begin());
    if (poisoned && rank == 1) u[0] = std::nan("");
    return {step, {std::byte(step)}, 7.5, allowed_error};
  }

  void take_step() {
    if (checkpointer.due(++step)) checkpointer.save(moment());
    checkpointer.end_step(step);
    std::this_thread::sleep_for(std::chrono::microseconds(300));
  }

  void run_to(std::int64_t last) {
    while (step < last) take_step();
    checkpointer.finish(moment());
  }

  /// Steps until the checkpointer throws.
  Error run_to_halt() {
    try {
      while (true) take_step();
    } catch (const Error& error) {
      return error;
    }
  }

  Checkpointer checkpointer;
  int rank;
  Box box;
  std::vector<double> u, u_previous, c2_dt2;
  std::vector<int> notes;
  std::int64_t step = 0;
  double allowed_error = 0;
  bool poisoned = false;
};

/// What a launcher does.
struct ScopedStore {
  explicit ScopedStore(const fs::path& store) { setenv("SBX_STORE", store.c_str(), 1); }
  ScopedStore(const ScopedStore&) = delete;
  ScopedStore& operator=(const ScopedStore&) = delete;
  ~ScopedStore() { unsetenv("SBX_STORE"); }
};

class CheckpointerTest : public testing::Test {
 protected:
  void SetUp() override {
    auto pid = static_cast<int>(getpid());
    MPI_Bcast(&pid, 1, MPI_INT, 0, MPI_COMM_WORLD);
    folder_ = fs::temp_directory_path() / ("sbx-checkpointer-" + std::to_string(pid));
    options_.checkpoint = {.folder = folder_ / "out", .fingerprint = "toy", .every_steps = 10};
    setenv("SBX_HOLDER_WAIT_S", "0.05", 1);
  }

  void TearDown() override {
    on_root([&] { fs::remove_all(folder_); });
  }

  void on_root(const std::function<void()>& work) const {
    world_.barrier();
    if (world_.rank() == 0) work();
    world_.barrier();
  }

  /// Runs `job` on the ranks from `first` up to `end`.
  void on_ranks(int first, int end, const std::function<void(MPI_Comm)>& job) const {
    const bool inside = world_.rank() >= first && world_.rank() < end;
    MPI_Comm some = MPI_COMM_NULL;
    MPI_Comm_split(MPI_COMM_WORLD, inside ? 0 : MPI_UNDEFINED, 0, &some);
    if (inside) job(some);
    if (inside) MPI_Comm_free(&some);
    world_.barrier();
  }

  void first_run(std::int64_t steps) const {
    Client client(MPI_COMM_WORLD, options_);
    EXPECT_EQ(client.restore().moment.step, 0);
    client.run_to(steps);
  }

  std::optional<Error> failure_to_start(MPI_Comm comm) const {
    try {
      Client(comm, options_).restore();
    } catch (const Error& error) {
      return error;
    }
    return std::nullopt;
  }

  fs::path store(int machine) const {
    return folder_ / "out" / ("store-machine" + std::to_string(machine));
  }

  std::vector<std::string> events() const {
    std::ifstream file(store(world_.rank()) / "events.jsonl");
    std::vector<std::string> names;
    for (std::string line; std::getline(file, line);) {
      const auto event = nlohmann::json::parse(line);
      EXPECT_TRUE(event["time"].is_number() && event["step"].is_number_integer() &&
                  event["incarnation"].is_number_integer());
      names.push_back(event["event"]);
    }
    return names;
  }

  std::map<fs::path, fs::file_time_type> listing() const {
    world_.barrier();
    std::map<fs::path, fs::file_time_type> files;
    for (const auto& entry : fs::recursive_directory_iterator(folder_)) {
      files[entry] = entry.last_write_time();
    }
    world_.barrier();
    return files;
  }

  comm::Communicator world_{MPI_COMM_WORLD};
  fs::path folder_;
  Options options_;
};

}  // namespace sbx::checkpoint
