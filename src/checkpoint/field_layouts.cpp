#include "checkpoint/field_layouts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "checkpoint/items.hpp"
#include "checkpoint/manifest_head.hpp"
#include "checkpoint/test_steps.hpp"

namespace sbx::checkpoint {
namespace {

std::span<const std::byte> bytes_of(const Reals& values) {
  return std::visit([](auto reals) { return std::as_bytes(reals); }, values);
}

/// In bytes, if `part` begins in the memory of `values`.
std::optional<std::size_t> place_in(const Reals& part, const Reals& values) {
  const auto own = bytes_of(part);
  const auto all = bytes_of(values);
  if (own.empty() || std::less()(own.data(), all.data()) ||
      !std::less()(own.data(), all.data() + all.size())) {
    return {};
  }
  return own.data() - all.data();
}

Error refusal(const std::string& name, std::string_view is) {
  return {Exit::bad_input,
          fmt::format("{} {} a spectrum, but was protected as a box, and the ranks hold other "
                      "wavenumbers than when it was saved. If its values lie over that box, set "
                      "in_space for it. If not, resume with the ranks, machines and boxes that "
                      "wrote it. A spectrum that is protected through its Fft resumes on any",
                      name, is)};
}

}  // namespace

bool FieldLayouts::Roles::covers(std::size_t bytes) const {
  std::size_t covered = 0;
  for (const auto& [start, end] : as_field)
    covered = start <= covered ? std::max(covered, end) : covered;
  return covered >= bytes;
}

std::vector<std::size_t> FieldLayouts::fields() const {
  const auto& items = items_->wants().items;
  std::vector<std::size_t> places;
  for (std::size_t i = 0; i < items.size(); ++i) {
    if (items[i].kind == ItemKind::field) places.push_back(i);
  }
  return places;
}

std::size_t FieldLayouts::note_planned(const SpectrumLayout& layout) {
  const auto same = std::ranges::find(layouts_, layout.digest, &Layout::digest);
  if (same != layouts_.end()) return same - layouts_.begin();
  layouts_.push_back({layout});
  layouts_.back().has_moved = has_moved(layouts_.size() - 1);
  if (layouts_.back().has_moved) {
    survey();
    if (!awaits_transforms_ && use_ == WavenumberUse::some) refuse_doubtful();
  }
  return layouts_.size() - 1;
}

void FieldLayouts::note_use() {
  is_used_ = true;
  if (!awaits_transforms_) refuse_doubtful();
}

// Before the restore, a program may still turn an initial field into its spectrum where it lies.
void FieldLayouts::note_transform(std::size_t number, const Transform& transform) {
  is_used_ = true;
  if (!is_restored_) return;
  for (const std::size_t i : fields()) {
    const std::string& name = items_->wants().items[i].name;
    if (declared_.contains(name)) continue;
    const Reals values = items_->values_of(i);
    Roles& roles = roles_[name];
    roles.as_spectrum |= place_in(transform.spectrum, values).has_value();
    if (const auto start = place_in(transform.field, values)) {
      roles.as_field[*start] = *start + bytes_of(transform.field).size();
      roles.is_field_of_step |=
          steps_ > 0 || awaits_transforms_ || TestSteps::under_way() != nullptr;
    }
  }
  if (Layout& layout = layouts_.at(number); layout.has_moved)
    refuse_restored_spectrum(layout, transform);
  if (awaits_transforms_ || doubtful_.empty()) return;
  survey();
  refuse_doubtful();
}

// A field that a transform once took may since have been overwritten with a spectrum. A step that
// reads it does so among its first transforms.
void FieldLayouts::refuse_restored_spectrum(Layout& layout, const Transform& transform) {
  constexpr std::int64_t kMostCompared = 64;
  const bool compares = layout.transforms++ < kMostCompared;
  const auto& items = items_->wants().items;
  auto first = std::ssize(items);
  for (const std::size_t i : fields()) {
    const std::string& name = items[i].name;
    if (declared_.contains(name) || !restored_.contains(name)) continue;
    if (roles_[name].as_spectrum || (compares && !transform.is_forward &&
                                     is_derived_from(transform.spectrum, items_->values_of(i)))) {
      first = std::min(first, static_cast<std::ptrdiff_t>(i));
    }
  }
  if (compares) first = comm_->all_reduce(std::int64_t{first}, MPI_MIN);
  if (first == std::ssize(items)) return;
  roles_[items[first].name].as_spectrum = true;
  throw refusal(items[first].name, "is");
}

auto FieldLayouts::survey() -> std::vector<Standing> {
  const auto& [items, boxes] = items_->wants();
  const auto places = fields();
  // Each says whether something holds on all ranks.
  std::vector<int> flags;
  const auto ask = [&](bool holds) { flags.push_back(holds ? 1 : 0); };
  ask(!is_used_);
  for (const std::size_t i : places) {
    const Roles& roles = roles_[items[i].name];
    ask(declared_.contains(items[i].name));
    ask(!roles.as_spectrum);
    // A set-up may turn a field into its spectrum, and only a second step tells it from a step.
    const bool may_be_set_up = steps_ > 1 && !roles.as_field.empty() && !roles.is_field_of_step;
    ask(roles.covers(raw_bytes(items[i], boxes[i])) && !may_be_set_up);
    for (const Layout& layout : layouts_) {
      ask(has_size_of(layout, boxes[i]));
      ask(fits_some_modes(layout, items[i], boxes[i]));
      ask(!departs_from_space(layout, items[i], boxes[i]));
    }
  }
  comm_->start_all_reduce(std::span(flags), MPI_MIN).wait();

  auto answer = [next = flags.begin()]() mutable { return *next++ == 1; };
  if (!answer()) use_ = WavenumberUse::some;
  std::vector<Standing> all;
  doubtful_.clear();
  for (const std::size_t i : places) {
    Standing field{items[i].name};
    const bool is_declared = answer();
    field.may_be_spectrum = !answer();
    const bool is_covered = answer();
    field.is_in_space = !field.may_be_spectrum && (is_covered || in_space_.contains(field.name));
    for (const Layout& layout : layouts_) {
      const bool has_size = answer();
      const bool fits_modes = answer();
      const bool follows_space = answer();
      if (field.is_in_space) continue;
      field.is_split_by_modes |= !has_size && fits_modes && !follows_space;
      field.may_be_spectrum |= has_size || field.is_split_by_modes;
      const bool fits = has_size || field.is_split_by_modes || split_by_modes_.contains(field.name);
      if (fits && layout.has_moved && !is_declared && restored_.contains(field.name)) {
        doubtful_ = field.name;
        doubt_ = has_size ? "has the size of" : "is split among the ranks like";
      }
    }
    if (!is_declared) all.push_back(std::move(field));
  }
  return all;
}

void FieldLayouts::refuse_doubtful() const {
  if (!doubtful_.empty()) throw refusal(doubtful_, doubt_);
}

void FieldLayouts::note_loaded(const ManifestHead& head) {
  loaded_digests_ = head.summary.spectra;
  is_from_other_ranks_ =
      head.ranks != comm_->size() || (head.is_from_other_machines && loaded_digests_.empty());
}

// A checkpoint does not list the FFTs that were planned after it, and those of 0.3 list none.
bool FieldLayouts::has_moved(std::size_t number) const {
  const Layout& layout = layouts_[number];
  return std::ranges::count(loaded_digests_, layout.digest) == 0 && !layout.is_adopted &&
         (number < loaded_digests_.size() || is_from_other_ranks_);
}

std::vector<std::uint64_t> FieldLayouts::digests() const {
  auto all = loaded_digests_;
  for (std::size_t i = 0; i < layouts_.size(); ++i) {
    if (std::ranges::count(loaded_digests_, layouts_[i].digest) > 0) continue;
    all.resize(std::max(all.size(), i + 1));
    all[i] = has_moved(i) ? 0 : layouts_[i].digest;
  }
  return all;
}

void FieldLayouts::after_restore(const KnownLayouts& stored,
                                 std::span<const std::string> restored) {
  is_restored_ = true;
  restored_.insert(restored.begin(), restored.end());
  in_space_.insert(stored.in_space.begin(), stored.in_space.end());
  split_by_modes_.insert(stored.split_by_modes.begin(), stored.split_by_modes.end());
  use_ = stored.use;
  awaits_transforms_ = use_ == WavenumberUse::unknown;
  if (use_ == WavenumberUse::none) {
    loaded_digests_.clear();
    is_from_other_ranks_ = false;
  }
  for (std::size_t i = 0; i < layouts_.size(); ++i) layouts_[i].has_moved = has_moved(i);
  if (std::ranges::none_of(layouts_, &Layout::has_moved)) return;
  survey();
  if (!awaits_transforms_) refuse_doubtful();
}

void FieldLayouts::after_step() {
  ++steps_;
  if (!std::exchange(awaits_transforms_, false) || doubtful_.empty()) return;
  survey();
  if (use_ == WavenumberUse::some) refuse_doubtful();
}

KnownLayouts FieldLayouts::before_save(const std::function<void(const std::string&)>& warn) {
  awaits_transforms_ = false;
  if (!is_restored_ || layouts_.empty())
    return {{in_space_.begin(), in_space_.end()},
            use_,
            {split_by_modes_.begin(), split_by_modes_.end()}};
  const auto all = survey();
  KnownLayouts known{.use = use_};
  if (use_ != WavenumberUse::some) return known;
  refuse_doubtful();
  for (Layout& layout : layouts_) layout.is_adopted = true;
  for (const Standing& field : all) {
    if (field.is_in_space) known.in_space.push_back(field.name);
    if (field.is_split_by_modes) known.split_by_modes.push_back(field.name);
    if (!field.may_be_spectrum || !warned_.insert(field.name).second) continue;
    warn(
        fmt::format("{} may be a spectrum, so the run will resume only on the same ranks, machines "
                    "and boxes. If its values lie over its box, set in_space for it. If it is a "
                    "spectrum, protect it through its Fft",
                    field.name));
  }
  return known;
}

}  // namespace sbx::checkpoint
