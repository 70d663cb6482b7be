// Whether the job must stop. The signals and the wall clock belong to the process, so they outlast
// every run. See journal/one-stop-for-the-process.md.
#pragma once

#include <filesystem>
#include <optional>

namespace sbx::checkpoint {

/// One run's view of the process's request. While any lives, SIGTERM and SIGUSR1 make the request.
/// Between two they do so too, but end the process as usual unless a run soon comes to act on it.
/// A process with teams outlives them, since a launcher kills all ranks at the death of one.
class StopRequest {
 public:
  /// If the run in `folder` has stopped in this process, the program has chosen to go on. That is
  /// the same command given again, so the request is met and the clock starts anew.
  StopRequest(std::filesystem::path folder, bool is_whole_job);
  StopRequest(const StopRequest&) = delete;
  StopRequest& operator=(const StopRequest&) = delete;
  ~StopRequest();

  /// Whether a signal has come, or another run has stopped for one or for its limit.
  [[nodiscard]] static bool stands();
  /// Whether a run that takes `agreeing_s` to decide must stop now, so as to end within `limit_s`.
  /// That counts from `started_at_s`, in Unix seconds, or else from the program's start.
  [[nodiscard]] static bool time_is_up(double limit_s, std::optional<double> started_at_s,
                                       double agreeing_s);
  /// Whether a run that has stopped and saved must end now.
  [[nodiscard]] static bool time_is_over(double limit_s, std::optional<double> started_at_s);
  /// A new run has timed no save of its own.
  static void note_save(double seconds);
  /// A stop would take so long to read the archives of the other runs.
  static void note_test(double seconds);

  /// The ranks have agreed to stop. It holds for the other runs of those that had no signal too.
  /// The arguments are as in `time_is_up`, with 0 for no limit.
  void note_agreed(double limit_s, std::optional<double> started_at_s) const;

  /// Takes the signals from now on, though no run lives.
  static void listen_for_teams();
  /// Whether the request stands, and the newest run has only some of the job's ranks.
  [[nodiscard]] static bool stands_for_team();
  /// From now on no signal ends the process. They are only counted.
  static void count_signals();
  [[nodiscard]] static int signals();
  /// How long the process can wait for other teams, and still end within a wall-time limit.
  [[nodiscard]] static double spare_s();

 private:
  std::filesystem::path folder_;
};

}  // namespace sbx::checkpoint
