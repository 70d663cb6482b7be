// Which protected fields are known to lie over their boxes. Any other that has a spectrum's size,
// or is split as one, may be one, and must not come back to ranks that hold other wavenumbers.
// docs/fft.md has the rule.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "checkpoint/spectra.hpp"
#include "comm/communicator.hpp"

namespace sbx::checkpoint {

class Items;
struct ManifestHead;

/// Whether any start of a run has seen which wavenumbers its ranks hold. If none has, its state
/// cannot depend on that.
enum class WavenumberUse : std::uint8_t {
  unknown,  ///< It began before 0.5.
  none,
  some,
};

/// What a checkpoint keeps of this.
struct KnownLayouts {
  std::vector<std::string> in_space{};  ///< The fields that transforms have shown to be so.
  WavenumberUse use = WavenumberUse::none;
  std::vector<std::string> split_by_modes{};  ///< Those that may be a part of a spectrum.
};

/// Every call is collective unless it says otherwise. Each refusal throws `Exit::bad_input`.
class FieldLayouts {
 public:
  FieldLayouts(const comm::Communicator& comm, Items& items) : comm_(&comm), items_(&items) {}

  /// The program has said where this field's values lie. Not collective.
  void declare(const std::string& name) { declared_.insert(name); }
  /// Returns a number for the layout.
  std::size_t note_planned(const SpectrumLayout& layout);
  /// The program has asked for the wavenumbers. Not collective.
  void note_use();
  void note_transform(std::size_t number, const Transform& transform);

  /// These two are not collective. The digests are for the next manifest. That of a layout which
  /// has moved is 0, which no later start matches.
  void note_loaded(const ManifestHead& head);
  [[nodiscard]] std::vector<std::uint64_t> digests() const;
  /// Only a run with a store calls this, with the names of the items that were restored.
  void after_restore(const KnownLayouts& stored, std::span<const std::string> restored);
  /// A store from before 0.5 does not say which fields are in space, so the transforms have until
  /// the end of this start's first step to show that.
  void after_step();
  /// The same holds before a save. Gives `warn` a line for each field that is newly in doubt.
  [[nodiscard]] KnownLayouts before_save(const std::function<void(const std::string&)>& warn);
  /// Refuses a field that may have come back to other wavenumbers, if there is one. Not collective.
  void refuse_doubtful() const;

 private:
  struct Layout : SpectrumLayout {
    bool has_moved = false;   ///< Since the checkpoint that was restored.
    bool is_adopted = false;  ///< The state is known to hold no spectrum from before that.
    std::int64_t transforms = 0;
  };
  /// What this rank's transforms have taken a field's memory for.
  struct Roles {
    std::map<std::size_t, std::size_t>
        as_field;  ///< The end of each stretch by its start, in bytes.
    bool as_spectrum = false;
    bool is_field_of_step = false;  ///< One has taken it for a field, and was surely no set-up.
    [[nodiscard]] bool covers(std::size_t bytes) const;
  };
  /// A field that is not declared, as all ranks see it.
  struct Standing {
    std::string name;
    bool is_in_space = false;
    bool may_be_spectrum = false;  ///< Of any layout.
    bool is_split_by_modes = false;
  };

  [[nodiscard]] bool has_moved(std::size_t number) const;
  /// Among the items.
  [[nodiscard]] std::vector<std::size_t> fields() const;
  /// Also settles `use_` and `doubtful_`.
  std::vector<Standing> survey();
  void refuse_restored_spectrum(Layout& layout, const Transform& transform);

  const comm::Communicator* comm_;
  Items* items_;
  std::vector<Layout> layouts_;
  std::vector<std::uint64_t> loaded_digests_;
  bool is_from_other_ranks_ = false;
  std::set<std::string> declared_;
  std::set<std::string> restored_;
  std::set<std::string> in_space_;
  std::set<std::string> split_by_modes_;  ///< In the checkpoint that was restored.
  std::set<std::string> warned_;
  std::map<std::string, Roles> roles_;
  std::string doubtful_;    ///< A field that may have come back to other wavenumbers, or nothing.
  const char* doubt_ = "";  ///< What it has in common with a spectrum.
  WavenumberUse use_ = WavenumberUse::none;
  bool is_used_ = false;  ///< By this rank, in this start.
  bool is_restored_ = false;
  std::int64_t steps_ = 0;  ///< Of this start.
  bool awaits_transforms_ = false;
};

}  // namespace sbx::checkpoint
