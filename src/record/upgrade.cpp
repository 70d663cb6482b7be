#include "record/upgrade.hpp"

#include <algorithm>
#include <array>

#include "store/format/serial.hpp"

namespace sbx::run {
namespace {

using Digest = std::uint64_t;
using Count = std::int64_t;
using Digests = std::vector<Digest>;
using Reals = std::vector<double>;
using Names = std::vector<std::string>;

/// A run whose frames or kept arrays were read.
struct OldInput {
  std::string folder;  ///< From the reader's own.
  Pass pass;
  bool is_scratch = false;
  Count step = 0;  ///< Of that run when it was read, over all its passes. 0 if it is not known.
  static auto fields(auto& s) { return std::tie(s.folder, s.pass, s.is_scratch); }
};

struct OldRecall {
  std::string folder;
  std::string array;
  Count step = 0;
  static auto fields(auto& s) { return std::tie(s.folder, s.array, s.step); }
};

/// A run that had ended before this one's steps.
struct OldEarlierRun {
  using Problem = std::tuple<Digest, Digest, Digest, double, double, double, double,
                             std::vector<std::tuple<double, double>>>;
  Digest pass_id = 0;
  Count steps = 0;
  bool is_compared = true;
  std::optional<std::tuple<Digest, Pass, Loss, Problem>> details;  ///< The first is its folder.
  bool is_late = false;
};

// These had fewer members when they were stored whole. The others follow in later parts.

auto stored_part(OldEarlierRun& s) {
  return std::tie(s.pass_id, s.steps, s.is_compared, s.details, s.is_late);
}
auto stored_part(FieldBound& s) { return std::tie(s.name, s.norm, s.bound); }
auto stored_part(PatternShape& s) { return std::tie(s.arrays, s.steps, s.layout); }
auto stored_part(EarlyEnd& s) { return std::tie(s.is_for_good, s.last_step); }
auto stored_part(Provenance& s) { return std::tie(s.program, s.boxes, s.inputs); }
auto stored_part(InputSummaries& s) {
  return std::tie(s.is_declared, s.boxes, s.last_step, s.inputs);
}
auto stored_part(OutputRecord& s) {
  return std::tie(s.steps, s.has_sums, s.has_streams, s.changes_sums);
}
auto stored_part(Handed& s) {
  return std::tie(s.name, s.digest, s.ranks, s.origin, s.origin_steps, s.is_as_left, s.is_reset);
}
auto stored_part(Recipe& s) {
  return std::tie(s.step, s.linear, s.from_start, s.rungs, s.outputs, s.has_start, s.is_kept,
                  s.receivers, s.step_bits, s.receiver_bits);
}
auto stored_part(Identity& s) {
  return std::tie(s.initial, s.budget_steps, s.job, s.start, s.why_unidentified, s.typical_step,
                  s.sizes, s.amplitude, s.large_amplitude, s.source_step, s.has_tiles,
                  s.projected_steps, s.by_amplitudes, s.readings);
}
auto stored_part(Findings& s) {
  return std::tie(s.first_lossy_step, s.period, s.odd_steps, s.loudest_step, s.quiet_steps,
                  s.linear_in_sources, s.last_step, s.layout, s.why_exact, s.unbounded, s.varies,
                  s.guard_tripped, s.amplitude, s.shares, s.outputs, s.round_off, s.conserves,
                  s.has_net_input, s.driven, s.energy_is_dear, s.costs, s.bands, s.spread, s.growth,
                  s.losses, s.item_unit, s.exact_items, s.report_unit, s.round_off_law, s.orders,
                  s.price_reading);
}

/// Each format is the one before and some more parts.
class Reader {
 public:
  Reader(base::ByteReader& in, int format, Totals& totals)
      : in_(&in), format_(format), totals_(&totals) {}

  std::optional<CheckRecord> upgrade();

 private:
  template <class T>
  void read_one(T& value) {
    if constexpr (base::kIs<T, std::vector>) {
      value.clear();
      const auto count = in_->get_varint();
      if (count > in_->rest().size()) in_->fail("a list is too long");
      for (auto left = count; left > 0; --left) read_one(value.emplace_back());
    } else if constexpr (base::kIs<T, std::optional>) {
      if (get<bool>()) read_one(value.emplace());
    } else if constexpr (base::kIs<T, std::tuple>) {
      std::apply([&](auto&... parts) { read(parts...); }, value);
    } else if constexpr (requires { stored_part(value); }) {
      auto parts = stored_part(value);
      read_one(parts);
    } else {
      checkpoint::Serial::read(*in_, value);
    }
  }
  void read(auto&... values) { (read_one(values), ...); }
  template <class T>
  T get() {
    T value{};
    read_one(value);
    return value;
  }
  /// Parts of features that are gone.
  template <class... T>
  void skip() {
    (get<T>(), ...);
  }

  void read_accounts();
  void read_format_4();
  void read_formats_6_to_9();
  void read_formats_10_to_13();
  void read_format_14();
  void read_results_of_format_14();
  void list_upstream();

  base::ByteReader* in_;
  int format_;
  Totals* totals_;
  CheckRecord record_;
  std::vector<OldInput> inputs_;
  std::optional<std::vector<OldEarlierRun>> earlier_runs_;
};

void Reader::read_accounts() {
  Totals& totals = *totals_;
  totals.ledger.load(*in_, format_);
  totals.bytes_raw = in_->get<Count>();
  totals.bytes_sent = in_->get<Count>();
  totals.steps_given_up = format_ >= 3 ? in_->get<Count>() : 0;
  // Steps could have more error than was booked, and a body's results were not told from states.
  Leeway& leeway = totals.leeway = {.is_booked_in_full = totals.ledger.spent() == 0,
                                    .stepped_format = 13,
                                    .has_derived_results = true};
  if (format_ >= 6) {
    read(leeway.block_bound, leeway.restart_error, leeway.rounded, inputs_, leeway.stepped_by,
         leeway.tolerance, leeway.bounds, leeway.request);
  } else if (totals.ledger.spent() > totals.ledger.spent_on_restarts()) {
    leeway.note_lossy_step({});
  }
}

// Its findings came from samples of the steps, so they are dropped, and the solver is checked anew.
void Reader::read_format_4() {
  Identity& identity = record_.identity;
  OldSamples& samples = record_.samples.emplace();
  read(identity.initial, identity.budget_steps, identity.typical_step, identity.sizes,
       identity.amplitude, samples.answer, samples.sources, identity.readings);
  if (samples.answer) identity.why_unidentified.clear();
  if (!samples.answer && identity.knows_solver())
    identity.why_unidentified = "sbx 0.2 could not test the step";
  if (in_->get_varint() > 0) {
    skip<Count, Count, Digest, std::string, bool, bool, bool, double, Reals,
         std::vector<std::uint8_t>, Reals, bool, bool, bool, bool, std::vector<UseCost>,
         std::uint32_t, double, double, double, Count, double, Names, double>();
  }
  read(record_.restart_cost);
}

void Reader::read_formats_6_to_9() {
  Identity& identity = record_.identity;
  read(identity.scales);
  if (get<bool>()) {
    Place& place = record_.place.emplace();
    read(place.folder, place.turn, place.commands, place.has_fingerprint, place.finished,
         place.retakes, place.first_result);
    skip<Count>();
    read(place.outdated);
  }
  read(identity.recipe, identity.step_was_edited, record_.stretches, record_.bears_rough_steps,
       totals_->ledger.surprises());
  if (format_ < 7) return;
  for (const OldRecall& recall : get<std::vector<OldRecall>>()) {
    const auto input = std::ranges::find(inputs_, recall.folder, &OldInput::folder);
    if (input != inputs_.end() && recall.step != INT64_MAX)
      input->step = std::max(input->step, recall.step);
  }
  skip<Names>();
  read(record_.handed, identity.deposits);
  if (identity.recipe) read(identity.recipe->takes_two_steps);
  if (record_.place) skip<Count>();
  if (format_ < 8) return;
  read(identity.pattern, identity.outline);
  const auto forerunners = get<std::vector<std::tuple<std::string, Outline, bool>>>().size();
  if (format_ < 9) return;
  read(record_.is_futile);
  skip<Digest>();
  read(identity.hears_all_sends);
  for (std::size_t i = 0; i < forerunners; ++i) skip<Digest>();
}

void Reader::read_formats_10_to_13() {
  Identity& identity = record_.identity;
  ProgramRecord& program = record_.program;
  skip<bool>();
  read(program.early_end, program.fields_in_space, program.wavenumber_use, program.provenance,
       program.setbacks, program.tested_calls);
  skip<std::optional<Count>, Digests, bool, Digest, std::vector<std::tuple<Digest, Count>>>();
  for (Handed& one : record_.handed) read(one.common_size, one.common_digest, one.has_estimates);
  if (format_ < 11) return;
  skip<Digests>();
  read(identity.local, record_.priced_groups);
  if (identity.recipe) read(identity.recipe->samples_probes);
  if (format_ < 12) return;
  read(totals_->leeway.block_tolerance);
  if (identity.recipe) read(identity.recipe->style);
  if (format_ < 13) return;
  read(identity.keeps_no_exchange, identity.by_route);
  if (record_.findings) {
    read(record_.findings->end_of_sources);
    skip<std::optional<bool>>();
  }
  skip<bool>();
  read(program.has_no_results);
}

void Reader::read_results_of_format_14() {
  Leeway& leeway = totals_->leeway;
  read(leeway.output, leeway.inner_loss);
  read(record_.upstream.old_pass_id, earlier_runs_, record_.upstream.job_ranks,
       leeway.has_derived_results);
  skip<bool>();
  if (get<bool>()) leeway.stepped_format = 14;
  skip<bool, bool, Digest>();
  for (OldInput& input : inputs_) {
    skip<Digest>();
    if (const auto frames = get<std::optional<std::tuple<Count, Count, Count>>>())
      input.step = std::max(input.step, std::get<0>(*frames));
  }
  skip<std::optional<Count>>();
  read(leeway.has_inner_runs);
  skip<Digest, Digests>();
  read(record_.upstream.unsaved_noise);
}

void Reader::read_format_14() {
  Leeway& leeway = totals_->leeway;
  ProgramRecord& program = record_.program;
  skip<Digests, Digests>();
  if (program.early_end) {
    const bool has_leader = get<std::optional<Count>>().has_value();
    skip<bool>();
    if (has_leader) skip<Count>();
  }
  read(program.erasures);
  if (!program.erasures.empty()) read(program.erasers_folder);
  read(leeway.loosest_tolerance, leeway.is_booked_in_full, program.has_stopped_noise);
  if (record_.findings) read(record_.findings->cargo_varies);
  read_results_of_format_14();
  read(program.untold_end);
  skip<bool>();
  read(leeway.shares_spent, program.inputs, record_.identity.pattern.has_sums,
       program.provenance.code, program.provenance.late_modules, program.first_frames);
  for (FieldBound& field : leeway.rounded) read(field.error);
  read(program.fields_split_by_modes);
  skip<std::uint8_t>();
  if (program.inputs) read(program.inputs->extents);
  read(program.bent_step);
  skip<Names, bool, std::string, std::vector<Reals>, std::optional<Digest>, Count>();
  read(leeway.output.last_of_arrays);
  if (record_.findings) read(record_.findings->preview);
}

void Reader::list_upstream() {
  UpstreamRecord& upstream = record_.upstream;
  auto& runs = upstream.runs;
  // A pass that an earlier release began got its list in a start that may have skipped runs.
  upstream.unlisted_format = format_ < 14 || earlier_runs_ ? 13 : 14;
  for (const OldEarlierRun& old : earlier_runs_.value_or(std::vector<OldEarlierRun>())) {
    if (!old.details) {
      runs.push_back(
          {.store = old.pass_id,
           .result = {.steps = old.is_compared ? std::optional(old.steps) : std::nullopt},
           .may_be_absent = old.is_late || !old.is_compared});
      continue;
    }
    const Pass& pass = std::get<1>(*old.details);
    runs.push_back({.store = pass.run,
                    .folder = std::get<0>(*old.details),
                    .result = {pass, old.steps},
                    .may_be_absent = old.is_late || !old.is_compared});
  }
  const std::filesystem::path own = record_.place ? record_.place->folder : "";
  for (const OldInput& input : inputs_) {
    const auto found =
        std::ranges::find(runs, input.pass, [](const auto& run) { return run.result.pass; });
    UpstreamRun& run = found != runs.end() ? *found : runs.emplace_back();
    run.store = input.pass.run;
    run.folder = digest_of_folder(own.empty() ? own : own / input.folder);
    run.result.pass = input.pass;
    if (input.step > input.pass.steps_given_up)
      run.result.steps = input.step - input.pass.steps_given_up;
    run.is_read = true;
    run.may_be_absent = input.is_scratch;
  }
}

std::optional<CheckRecord> Reader::upgrade() {
  read_accounts();
  if (format_ < 4) {
    // Its sensitivities came from a solver that was not checked.
    if (in_->get<std::uint8_t>() == 0) return {};
    in_->get<double>();
    in_->get<std::uint8_t>();
    for (auto plans = in_->get_varint(); plans > 0; --plans) budget::get_amount(*in_);
    return {};
  }
  if (format_ == 4) read_format_4();
  if (format_ >= 5) read(record_.identity, record_.findings, record_.restart_cost);
  if (format_ >= 6) read_formats_6_to_9();
  if (format_ >= 10) read_formats_10_to_13();
  if (format_ >= 14) read_format_14();

  ProgramRecord& program = record_.program;
  program.may_hide_early_end = format_ < 10;
  for (Handed& one : record_.handed) one.has_estimates |= format_ < 10;
  // To those releases a limit of 0 meant only from then on.
  if (format_ < 14) program.has_stopped_noise = record_.findings.has_value();
  list_upstream();
  return std::move(record_);
}

}  // namespace

std::optional<CheckRecord> upgrade_record(base::ByteReader& in, int format, Totals& totals) {
  return Reader(in, format, totals).upgrade();
}

}  // namespace sbx::run
