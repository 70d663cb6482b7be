#include "checkpoint/items.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "base/checksum.hpp"
#include "checkpoint/bound_shares.hpp"
#include "checkpoint/halo.hpp"

namespace sbx::checkpoint {
namespace {

template <class T>
constexpr bool kIsBytes = std::is_same_v<std::decay_t<T>, Bytes>;

template <class Array, class... Spans>
void require_fit(const Array& array, const Spans&... spans) {
  const auto negative = [](std::int64_t n) { return n < 0; };
  const Box& box = array.box;
  const bool inside = volume(box.extent) == 0 || intersect(box, {{}, array.grid}) == box;
  if (!inside || std::ranges::any_of(box.extent, negative) ||
      ((std::ssize(spans) != volume(box.extent)) || ...)) {
    throw Error(Exit::bad_input,
                fmt::format("{}: the box must lie in the grid, and each array must have one value "
                            "for each of its {} nodes",
                            array.name, volume(box.extent)));
  }
}

template <class Array, class... Spans>
void require_fit_with_halo(const Array& array, const Spans&... spans) {
  const Halo& halo = array.halo;
  if (halo == Halo{}) return require_fit(array, spans...);
  require_fit(array);
  const std::int64_t size = volume(halo.around(array.box.extent));
  if (std::min(std::ranges::min(halo.before), std::ranges::min(halo.after)) < 0 ||
      (volume(array.box.extent) > 0 && ((std::ssize(spans) != size) || ...))) {
    throw Error(Exit::bad_input,
                fmt::format("{}: the halo's widths must be 0 or more, and the array must have {} "
                            "values for the box and its ghost cells",
                            array.name, size));
  }
}

/// Calls `work` with the item as it would be with no ghost cells.
template <class T, class Work>
auto without_halo(Field<T> field, CopyBack back, const Work& work) {
  const Interior<T> inner(field.values, field.box.extent, std::exchange(field.halo, {}), back);
  field.values = inner.values();
  return work(std::as_const(field));
}

template <class T, class Work>
auto without_halo(WavePair<T> pair, CopyBack back, const Work& work) {
  const Halo halo = std::exchange(pair.halo, {});
  const Interior<T> u(pair.u, pair.box.extent, halo, back);
  const Interior<T> u_previous(pair.u_previous, pair.box.extent, halo, back);
  pair.u = u.values();
  pair.u_previous = u_previous.values();
  return work(std::as_const(pair));
}

auto without_halo(const Bytes& bytes, CopyBack /*back*/, const auto& work) { return work(bytes); }

template <class Work>
auto visit_dense(const Work& work, const Items::Any& item, CopyBack back = CopyBack::no) {
  return std::visit([&](const auto& any) { return without_halo(any, back, work); }, item);
}

/// An empty box may lie anywhere.
Box tidy(const Box& box) { return volume(box.extent) == 0 ? Box{} : box; }

std::pair<Item, Box> describe(const Bytes& bytes) { return {{bytes.name}, {}}; }

template <class T>
std::pair<Item, Box> describe(const WavePair<T>& pair) {
  require_fit_with_halo(pair, pair.u, pair.u_previous);
  require_fit(pair, pair.c2_dt2);
  return {{pair.name, ItemKind::wave_pair, sizeof(T), pair.grid}, tidy(pair.box)};
}

template <class T>
std::pair<Item, Box> describe(const Field<T>& field) {
  require_fit_with_halo(field, field.values);
  const auto weights = std::ssize(field.weights);
  const auto nodes = volume(field.box.extent);
  if (field.norm == Norm::energy && weights != 1 && weights != nodes) {
    throw Error(Exit::bad_input,
                fmt::format("{}: the energy norm needs one weight for all values, or one for each "
                            "of the {}, but has {}",
                            field.name, nodes, weights));
  }
  if (field.is_complex && !holds_pairs(field.grid, field.box)) {
    throw Error(Exit::bad_input, fmt::format("{}: {}", field.name, kNotInPairs));
  }
  return {{field.name, ItemKind::field, sizeof(T), field.grid, field.is_complex}, tidy(field.box)};
}

/// Where a complex field has one weight for each pair of reals, it gets a copy with two. Returns
/// that.
template <class T>
std::shared_ptr<void> weigh_both_parts(Field<T>& field) {
  if (!field.is_complex || 2 * std::ssize(field.weights) != volume(field.box.extent))
    return nullptr;
  const auto weights = std::make_shared<std::vector<T>>();
  weights->reserve(2 * field.weights.size());
  for (const T weight : field.weights) weights->insert(weights->end(), 2, weight);
  field.weights = *weights;
  return weights;
}

void for_each_array(auto& any, const auto& work) {
  if constexpr (requires { any.values; }) work(any.values);
  if constexpr (requires { any.u; }) {
    work(any.u);
    work(any.u_previous);
  }
}

/// Whether the item's error is paid from the run's budget.
bool is_charged(const Items::Any& item) {
  return std::visit(
      [](const auto& any) {
        if constexpr (requires { any.norm; }) return any.norm == Norm::energy;
        return !kIsBytes<decltype(any)>;
      },
      item);
}

bool is_saved(const Items::Any& item) {
  const auto* bytes = std::get_if<Bytes>(&item);
  return bytes == nullptr || bytes->save != nullptr;
}

/// The kinetic energy, and what it would be if `u - u_previous` were 1 everywhere.
template <class T>
std::array<double, 2> kinetic_sums(const WavePair<T>& pair) {
  double energy = 0;
  double unit = 0;
  for (std::size_t i = 0; i < pair.u.size(); ++i) {
    const double change = static_cast<double>(pair.u[i]) - pair.u_previous[i];
    const double weight = 1 / pair.c2_dt2[i];
    energy += weight * change * change;
    unit += weight;
  }
  const double half_cell = pair.spacing_m[0] * pair.spacing_m[1] * pair.spacing_m[2] / 2;
  return {half_cell * energy, half_cell * unit};
}

std::array<double, 2> kinetic_sums(const auto& /*other*/) { return {}; }

template <class T>
std::uint64_t digest_of_medium(const WavePair<T>& pair) {
  return base::checksum(std::as_bytes(pair.c2_dt2));
}

std::uint64_t digest_of_medium(const auto& /*other*/) { return 0; }

bool is_changed(const auto& item, const std::map<std::string, std::uint64_t>& media) {
  const auto medium = media.find(item.name);
  return medium != media.end() && medium->second != digest_of_medium(item);
}

/// `allowed`, and the error in the result, are this rank's part of an energy in the items' unit.
template <class T>
codec::EncodedField encode_measured(Field<T> field, const MeasuredArray& measured, double allowed,
                                    const codec::Ties* ties) {
  codec::Pins pins = measured.pins.value();
  if (field.norm == Norm::energy) {
    for (std::int64_t i = 0; i < std::ssize(field.values); ++i) {
      if (field.weights[field.weights.size() == 1 ? 0 : i] == 0) pins.add(i);
    }
    return codec::encode_field(field, allowed, pins);
  }
  // The codec spreads its error evenly, so any node's weight is as good as the mean.
  const double weight = measured.cost / static_cast<double>(volume(field.grid));
  field.norm = Norm::l2;
  auto coded = codec::encode_field(field, allowed / weight, pins, ties);
  if (ties != nullptr) coded.error += ties->rounded.error;
  coded.error *= weight;
  return coded;
}

template <class T>
void decode(const WavePair<T>& pair, std::span<const std::byte> section) {
  codec::decode_field(section, pair.box, pair.u, pair.u_previous);
}

template <class T>
void decode(const Field<T>& field, std::span<const std::byte> section) {
  codec::decode_field(section, field.box, field.values);
}

}  // namespace

Items::Items(Any item) : exact_(true) {
  add(std::move(item));
  relocate();
}

void Items::add(Any item) {
  std::visit(
      [&](auto& any) {
        if constexpr (requires { any.weights; }) {
          own_weights_.push_back(weigh_both_parts(any));
          // It is rounded only once it is among the measured arrays.
          if (any.norm == Norm::automatic) any.norm = Norm::lossless;
        }
        const auto [described, box] = describe(any);
        if (std::ranges::count(wants_.items, any.name, &Item::name) > 0) {
          throw Error(Exit::bad_input, fmt::format("two protected items are named {}", any.name));
        }
        wants_.items.push_back(described);
        wants_.boxes.push_back(box);
      },
      item);
  items_.push_back(std::move(item));
}

void Items::arrange(const std::vector<Item>& order) {
  std::ranges::stable_sort(items_, {}, [&](const Any& item) {
    const auto find = [&](const auto& any) {
      return std::ranges::find(order, any.name, &Item::name);
    };
    return std::visit(find, item);
  });
  for (std::size_t i = 0; i < items_.size(); ++i) {
    std::visit([&](const auto& any) { std::tie(wants_.items[i], wants_.boxes[i]) = describe(any); },
               items_[i]);
  }
}

void Items::begin() {
  for (const Any& item : items_)
    std::visit([this](const auto& any) { media_[any.name] = digest_of_medium(any); }, item);
}

std::vector<Item> Items::saved() const {
  std::vector<Item> items;
  for (std::size_t i = 0; i < items_.size(); ++i) {
    if (is_saved(items_[i])) items.push_back(wants_.items[i]);
  }
  return items;
}

std::int64_t Items::raw_bytes() const {
  std::int64_t total = 0;
  for (std::size_t i = 0; i < items_.size(); ++i) {
    total += checkpoint::raw_bytes(wants_.items[i], wants_.boxes[i]);
  }
  return total;
}

Reals Items::values_of(std::size_t item) const {
  const auto values = [](const auto& any) -> Reals {
    if constexpr (requires { any.values; }) {
      auto array = any.values;
      try {
        array.relocate();
      } catch (const std::exception&) {
        return {};  // In the middle of a step, a solver may have no such array.
      }
      return std::span<const typename decltype(array)::value_type>(array);
    } else {
      return {};
    }
  };
  return std::visit(values, items_[item]);
}

void Items::with_boxed_copies(const std::function<void()>& call) {
  for (const auto& [name, copy] : boxed_copies_) copy->gather();
  relocate();
  call();
  for (const auto& [name, copy] : boxed_copies_) copy->release();
}

void Items::scatter_boxed_copies() const {
  for (const auto& [name, copy] : boxed_copies_) copy->scatter();
}

void Items::relocate() {
  const auto find_again = [](auto& any) {
    for_each_array(any, [](auto& array) { array.relocate(); });
    describe(any);
  };
  for (Any& item : items_) std::visit(find_again, item);
}

// The arrays may have taken each other's places, so all are read before any is written.
void Items::relocate_with_values() {
  std::vector<std::pair<Buffer, std::span<std::byte>>> moves;
  const auto follow = [&](auto& array) {
    const auto holder = array.hold();
    const auto from = std::as_bytes(array);
    array.relocate();
    const auto to = std::as_writable_bytes(array);
    if (to.data() != from.data() && to.size() == from.size())
      moves.emplace_back(Buffer(from.begin(), from.end()), to);
  };
  for (Any& item : items_) {
    std::visit(
        [&](auto& any) {
          for_each_array(any, follow);
          describe(any);
        },
        item);
  }
  for (const auto& [values, to] : moves) std::ranges::copy(values, to.begin());
}

auto Items::survey() const -> Surveys {
  Surveys all;
  const auto add = [&](const auto& any) {
    codec::Survey survey;
    if constexpr (!kIsBytes<decltype(any)>) {
      if (!images_.contains(any.name)) survey = codec::survey(any);
    }
    all.floors.push_back(survey.finite ? survey.floor : std::numeric_limits<double>::quiet_NaN());
    all.kinetic_energies.push_back(survey.kinetic_energy);
  };
  for (const Any& item : items_) visit_dense(add, item);
  return all;
}

double Items::energy_floor(std::span<const double> floors) const {
  double sum = 0;
  for (std::size_t i = 0; i < items_.size(); ++i) sum += is_charged(items_[i]) ? floors[i] : 0;
  return sum;
}

const MeasuredArray* Items::measured(const std::string& name) const {
  const auto found = measured_.find(name);
  return found != measured_.end() && found->second.is_rounded() ? &found->second : nullptr;
}

bool Items::is_exact(const std::string& name) const {
  const auto found = measured_.find(name);
  return exact_ || exact_names_.contains(name) ||
         (found != measured_.end() && found->second.stays_lossless());
}

std::vector<double> Items::limits(std::span<const double> floors, double error_energy) const {
  double floor = energy_floor(floors);
  std::vector<double> shares(items_.size());
  for (std::size_t i = 0; i < items_.size(); ++i) {
    const Item& item = wants_.items[i];
    const MeasuredArray* own = measured(item.name);
    if (!is_charged(items_[i]) && own == nullptr) continue;
    if (!is_charged(items_[i]) && own->has_energy) {
      // This is only an estimate. But `error_energy` keeps the solver's own energy too.
      floor += floors[i] * own->cost / static_cast<double>(volume(item.grid));
    }
    if (!is_exact(item.name)) shares[i] = own != nullptr ? own->share : 1;
  }
  const double all_shares = std::reduce(shares.begin(), shares.end());
  const double allowed = std::min(error_energy / unit_, codec::error_that_keeps(floor));

  std::vector<double> limits(items_.size());
  for (std::size_t i = 0; i < items_.size(); ++i) {
    const auto stated = [&](const auto& any) {
      if constexpr (requires { any.bound; }) {
        if (std::isfinite(floors[i]))
          return std::pow(share_of_bound(any.norm, any.bound, shares_spent_), 2) * floors[i];
      }
      return 0.0;
    };
    if (is_exact(wants_.items[i].name)) continue;
    limits[i] = shares[i] > 0 ? allowed * shares[i] / all_shares : std::visit(stated, items_[i]);
  }
  return limits;
}

// The energy of n equal errors is at most n times the sum of their own, so each gets 1 / n.
auto Items::encode_ties(std::span<const double> limits) const -> TiesByLeader {
  std::map<std::string, std::vector<double>> variances;
  for (std::size_t i = 0; i < items_.size(); ++i) {
    const std::string& name = wants_.items[i].name;
    const MeasuredArray* own = measured(name);
    if (own != nullptr && own->ties && !is_exact(name) && limits[i] > 0)
      variances[own->ties->leader].push_back(limits[i] / own->cost);
  }
  TiesByLeader all;
  const auto add = [&](const auto& any) {
    if constexpr (requires { any.values; }) {
      const auto& [leader, fields, places] = measured_.at(any.name).ties.value();
      const auto& each = variances[leader];
      // One field that stayed exact would differ from the others.
      if (std::ssize(each) != fields) return;
      auto ties = codec::encode_ties(any, places, std::ranges::min(each) / fields);
      if (ties) all.emplace(leader, std::move(*ties)).first->second.rounded.error *= fields;
    }
  };
  for (std::size_t i = 0; i < items_.size(); ++i) {
    if (variances.contains(wants_.items[i].name)) visit_dense(add, items_[i]);
  }
  return all;
}

/// The error in the result is what the budget is charged.
template <class Array>
codec::EncodedField Items::encode_array(Array array, double limit, const TiesByLeader& ties,
                                        bool exact) const {
  if (volume(array.box.extent) == 0) return {};
  if constexpr (requires { array.norm; }) {
    if (exact || is_exact(array.name)) {
      array.norm = Norm::lossless;
    } else if (const MeasuredArray* own = measured(array.name)) {
      const auto tied = own->ties ? ties.find(own->ties->leader) : ties.end();
      auto field = encode_measured(array, *own, codec::share_of(limit, array.box, array.grid),
                                   tied != ties.end() ? &tied->second : nullptr);
      field.error *= unit_;
      return field;
    }
    array.bound = share_of_bound(array.norm, array.bound, shares_spent_);
  }
  auto field = codec::encode_field(array, codec::share_of(limit, array.box, array.grid));
  field.error = is_charged(array) ? field.error * unit_ : 0;
  return field;
}

Coded Items::encode(const Surveys& surveys, std::optional<double> error_energy) const {
  const std::vector<double> limit = limits(surveys.floors, error_energy.value_or(0));
  // These are held twice while they are packed, so they go before any array takes room.
  std::vector<std::pair<std::int64_t, Buffer>> packed(items_.size());
  for (std::size_t i = 0; i < items_.size(); ++i) {
    const auto* item = std::get_if<Bytes>(&items_[i]);
    const Buffer bytes = item != nullptr && is_saved(items_[i]) ? item->save() : Buffer();
    if (!bytes.empty()) packed[i] = {std::ssize(bytes), codec::pack_bytes(bytes)};
  }
  // A piece seldom fits the holes in the heap, whose pages would stay resident beside it.
  malloc_trim(0);
  const auto ties = encode_ties(limit);
  Coded coded;
  for (std::size_t i = 0; i < items_.size(); ++i) {
    if (!is_saved(items_[i])) continue;
    const auto add = [&](const auto& any) {
      if constexpr (kIsBytes<decltype(any)>) {
        coded.boxes.push_back({{}, {1, 1, packed[i].first}});
        coded.measures.emplace_back();
        coded.sections.push_back(std::move(packed[i].second));
      } else {
        auto field = encode_array(any, limit[i], ties, !error_energy);
        coded.boxes.push_back(wants_.boxes[i]);
        // A restart weighs the levels with the medium as it is before any step.
        const double kinetic = is_changed(any, media_) ? std::nan("") : surveys.kinetic_energies[i];
        coded.measures.push_back({field.max_error, field.error, kinetic});
        coded.sections.push_back(std::move(field.bytes));
      }
    };
    visit_dense(add, items_[i]);
  }
  return coded;
}

double Items::round_trip(std::span<const double> floors, double error_energy) const {
  const std::vector<double> limit = limits(floors, error_energy);
  const auto ties = encode_ties(limit);
  double error = 0;
  for (std::size_t i = 0; i < items_.size(); ++i) {
    const auto pass = [&](const auto& any) {
      if constexpr (!kIsBytes<decltype(any)>) {
        if (is_exact(any.name)) return;
        const auto field = encode_array(any, limit[i], ties);
        if (field.max_error > 0) decode(any, field.bytes);
        const MeasuredArray* own = measured(any.name);
        if (own == nullptr || own->has_energy) error += field.error;
      }
    };
    if (!images_.contains(wants_.items[i].name)) visit_dense(pass, items_[i], CopyBack::yes);
  }
  return error;
}

void Items::load(const std::vector<Item>& stored, const Sections& sections, bool heir) const {
  if (sections.size() != stored.size()) {
    throw Error(Exit::halted, "a piece does not have the items that its manifest lists");
  }
  for (std::size_t i = 0; i < stored.size(); ++i) {
    if (sections[i].empty()) continue;
    visit_dense(
        [&](const auto& any) {
          if constexpr (kIsBytes<decltype(any)>) {
            if (heir) any.load(codec::unpack_bytes(sections[i]));
          } else {
            decode(any, sections[i]);
            const auto stream = codec::inspect_field(sections[i]);
            if (heir) (*inherited_boxes_)[any.name] = stream.box;
            (*loaded_errors_)[any.name][stream.box.origin] =
                codec::share_of(stream.error, intersect(stream.box, any.box), stream.box.extent);
          }
        },
        items_[wants_.find(stored[i]).value()], CopyBack::yes);
  }
}

bool Items::has_boxes_of(const std::vector<Item>& stored) const {
  return std::ranges::all_of(stored, [this](const Item& item) {
    const auto own = wants_.find(item);
    return !own || (*inherited_boxes_)[item.name] == wants_.boxes[*own];
  });
}

// The saved values are not known, but they were no larger than these and their error.
double Items::least_bound(const comm::Communicator& comm, const std::string& name,
                          double max_error) const {
  std::array<double, 2> squares{};  // Of the error and of the field.
  double largest = 0;
  auto norm = Norm::lossless;
  const auto measure = [&](const auto& any) {
    if constexpr (requires { any.norm; }) {
      if (any.norm == Norm::energy) return;
      norm = any.norm;
      for (const auto& [origin, error] : (*loaded_errors_)[name]) squares[0] += error;
      squares[1] = codec::survey(any).floor;
      for (const double value : any.values) largest = std::max(largest, std::abs(value));
    }
  };
  for (std::size_t i = 0; i < items_.size(); ++i) {
    if (wants_.items[i].name == name) visit_dense(measure, items_[i]);
  }
  int any_norm = static_cast<int>(norm);
  comm::Reduction::together({comm.start_all_reduce(std::span<double>(squares), MPI_SUM),
                             comm.start_all_reduce(std::span(&largest, 1), MPI_MAX),
                             comm.start_all_reduce(std::span(&any_norm, 1), MPI_MAX)});
  const double error = std::sqrt(squares[0]);
  const double share = error > 0 ? error / (std::sqrt(squares[1]) + error) : 0;
  switch (static_cast<Norm>(any_norm)) {
    case Norm::absolute:
      return max_error;
    case Norm::relative:
      return max_error / (largest + max_error);
    case Norm::l2:
      return share;
    case Norm::gradient:
      return share / 2;  // Its floor leaves out the seams, and other ranks have other seams.
    default:
      return 0;
  }
}

std::vector<double> Items::energy_sums() const {
  std::vector<double> sums;
  for (const Any& item : items_) {
    const auto own = visit_dense([](const auto& any) { return kinetic_sums(any); }, item);
    sums.insert(sums.end(), own.begin(), own.end());
  }
  return sums;
}

bool Items::has_medium_changed() const {
  return std::ranges::any_of(items_, [this](const Any& item) {
    return std::visit([this](const auto& any) { return is_changed(any, media_); }, item);
  });
}

std::string Items::check_energy(std::span<const double> sums, const std::vector<Item>& stored,
                                const Summary& saved) const {
  // Sums in another order differ by round-off, and squares of tiny values underflow.
  constexpr double kRoundOff = 1e-6;
  constexpr double kUnderflow = 1e-120;
  for (std::size_t place = 0; place < stored.size(); ++place) {
    const std::size_t i = wants_.find(stored[place]).value();
    const Measures& measures = saved.items[place];
    if (std::isnan(measures.kinetic_energy)) continue;
    const double before = std::sqrt(measures.kinetic_energy);
    const double bound = 2 * measures.max_error * std::sqrt(sums[2 * i + 1]);
    if (std::abs(std::sqrt(sums[2 * i]) - before) > bound + kRoundOff * before + kUnderflow) {
      return fmt::format(
          "{} was saved with a kinetic energy of {:g}, but has {:g} now. Has "
          "the model or the step changed, and the fingerprint not?",
          wants_.items[i].name, measures.kinetic_energy, sums[2 * i]);
    }
  }
  return "";
}

}  // namespace sbx::checkpoint
