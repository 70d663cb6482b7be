// The loop of tasks.
#include "c/handles.hpp"

namespace bindings = sbx::bindings;
using bindings::guarded;
using bindings::required;
using bindings::session_of;

static_assert(SBX_STEP == static_cast<int>(sbx::Task::step) &&
              SBX_OUTPUT == static_cast<int>(sbx::Task::output) &&
              SBX_START == static_cast<int>(sbx::Task::start));

namespace {

template <class T>
std::span<T> list_of(T* values, int64_t count, const char* role) {
  if (count < 0 || (count > 0 && values == nullptr)) {
    throw sbx::Error(sbx::Exit::bad_input,
                     std::string(role) + " are a null pointer, or have a negative count");
  }
  return {values, static_cast<std::size_t>(count)};
}

sbx::Tasks& tasks_of(sbx_run* run) {
  auto& tasks = session_of(run).tasks;
  if (!tasks) throw sbx::Error(sbx::Exit::bad_input, "there is no task before the first next");
  return *tasks;
}

}  // namespace

sbx_status sbx_output_steps(sbx_run* run, int64_t every, const int64_t at[], int64_t count) {
  return guarded([&] {
    const auto steps = list_of(at, count, "the steps");
    session_of(run).run.output_steps({every, {steps.begin(), steps.end()}});
  });
}

sbx_status sbx_describe(sbx_run* run, const sbx_geometry* geometry) {
  return guarded([&] {
    const sbx_geometry& given = required(geometry, "the geometry");
    sbx::Geometry own{.grid = std::to_array(given.grid),
                      .spacing_m = std::to_array(given.spacing_m),
                      .origin_m = std::to_array(given.origin_m),
                      .dt_s = given.dt_s};
    if (given.axes != nullptr) own.axes = given.axes;
    const auto position = [](const double* at) { return std::array{at[0], at[1], at[2]}; };
    if (given.receiver_count < 0)
      throw sbx::Error(sbx::Exit::bad_input, "describe: give three coordinates for each receiver");
    const auto count = list_of(given.receivers_m, given.receiver_count, "the receivers").size();
    for (std::size_t i = 0; i < count; ++i)
      own.receivers_m.push_back(position(given.receivers_m + 3 * i));
    if (given.source_m != nullptr) own.source_m = position(given.source_m);
    session_of(run).run.describe(own);
  });
}

sbx_task_options sbx_default_task_options() {
  sbx_task_options options{};
  options.energy = 1;
  options.source_count = -1;
  return options;
}

sbx_status sbx_plan_tasks(sbx_run* run, const sbx_task_options* options) {
  return guarded([&] {
    auto& session = session_of(run);
    if (session.tasks)
      throw sbx::Error(sbx::Exit::bad_input, "call plan_tasks once, and before the first next");
    const auto& given = required(options, "the options");
    const auto receivers = list_of(given.receivers, given.receiver_count, "the receivers");
    sbx::TaskOptions own{.energy = given.energy != 0,
                         .report = given.report != 0,
                         .start = given.start != 0,
                         .receivers = {receivers.begin(), receivers.end()}};
    if (given.source_count >= 0) own.source_count = given.source_count;
    if (given.last_step != 0) own.last_step = given.last_step;
    session.tasks.emplace(session.run, std::move(own));
  });
}

// Addresses are judged here, on the program's own stack.
sbx_status sbx_next(sbx_run* run, sbx_task* task, int64_t* number) {
  return guarded([&] {
    required(task, "the task") = SBX_NO_TASK;
    auto& session = required(reinterpret_cast<bindings::Session*>(run), "the run");
    auto& tasks = session.tasks ? *session.tasks : session.tasks.emplace(session.run);
    if (!std::exchange(session.has_asked_for_task, true)) bindings::run_to_restore(run);
    if (tasks.task() != sbx::Task::none) bindings::session_to_step(run);
    if (tasks.next()) *task = static_cast<sbx_task>(tasks.task());
    if (number != nullptr) *number = tasks.number();
  });
}

sbx_task sbx_get_task(const sbx_run* run) {
  if (run == nullptr) return SBX_NO_TASK;
  const auto& tasks = session_of(run).tasks;
  return tasks ? static_cast<sbx_task>(tasks->task()) : SBX_NO_TASK;
}

sbx_status sbx_get_amplitudes(sbx_run* run, double amplitudes[], int64_t count) {
  return guarded([&] {
    const auto own = tasks_of(run).amplitudes();
    if (count != std::ssize(own))
      throw sbx::Error(sbx::Exit::bad_input, "the amplitudes need an array of source_count values");
    std::ranges::copy(own, list_of(amplitudes, count, "the amplitudes").begin());
  });
}

sbx_status sbx_give_energy(sbx_run* run, double energy, const double* net_input) {
  return guarded([&] {
    tasks_of(run).give_energy(energy,
                              net_input != nullptr ? std::optional(*net_input) : std::nullopt);
  });
}

sbx_status sbx_give_sources(sbx_run* run, const double amplitudes[], int64_t count) {
  return guarded([&] { tasks_of(run).give_sources(list_of(amplitudes, count, "the amplitudes")); });
}

sbx_status sbx_give_samples(sbx_run* run, const double samples[], int64_t count) {
  return guarded([&] { tasks_of(run).give_samples(list_of(samples, count, "the samples")); });
}
