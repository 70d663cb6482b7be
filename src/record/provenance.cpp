#include "record/provenance.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <mutex>
#include <random>
#include <span>
#include <utility>

#include "base/checksum.hpp"
#include "record/for_bindings.hpp"

namespace sbx::run {
namespace {

/// Stands for any program whose run has no body, since the checks compare all that such a run does.
constexpr std::uint64_t kNoBody = 1;

std::mutex program_mutex;
std::optional<std::uint64_t> program;
bool has_no_file = false;
Modules program_modules;

Modules own_modules() {
  const std::scoped_lock lock(program_mutex);
  return program_modules;
}

std::uint64_t unknown_program() {
  has_no_file = true;
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

// The link leads to the file that was started, also once a rebuild has replaced it.
std::uint64_t digest_of_executable() {
  std::ifstream file("/proc/self/exe", std::ios::binary);
  std::vector<char> part(std::size_t{1} << 20);
  std::uint64_t digest = 0;
  while (file.read(part.data(), std::ssize(part)).gcount() > 0)
    digest = base::checksum(std::as_bytes(std::span(part).first(file.gcount())), digest);
  return file.eof() ? digest : unknown_program();
}

std::uint64_t own_program() {
  const std::scoped_lock lock(program_mutex);
  if (!program) program = digest_of_executable();
  return *program;
}

/// It depends on which rank has which.
std::uint64_t of_rank(const comm::Communicator& comm, std::uint64_t own) {
  return base::checksum(std::as_bytes(std::span(&own, 1)), comm.rank());
}

/// Machines may have builds of their own. How many ranks have each does not matter.
std::uint64_t of_builds(const comm::Communicator& comm, std::uint64_t own) {
  std::array builds{own, ~own};
  comm.start_all_reduce(std::span<std::uint64_t>(builds), MPI_BOR).wait();
  builds[1] = ~builds[1];
  return base::checksum(std::as_bytes(std::span(builds)));
}

}  // namespace

void set_program(std::optional<std::uint64_t> digest, Modules modules) {
  const std::scoped_lock lock(program_mutex);
  program_modules = std::move(modules);
  has_no_file = false;
  program = digest ? *digest : unknown_program();
}

Provenance provenance_of_inputs(const comm::Communicator& comm, std::uint64_t boxes,
                                std::vector<InputDigest> inputs) {
  std::vector digests{of_rank(comm, boxes)};
  for (const InputDigest& input : inputs) digests.push_back(of_rank(comm, input.digest));
  comm.start_all_reduce(std::span(digests), MPI_BXOR).wait();
  for (std::size_t i = 0; i < inputs.size(); ++i) inputs[i].digest = digests[i + 1];
  return {.boxes = digests[0], .inputs = std::move(inputs)};
}

Provenance take_provenance(const comm::Communicator& comm, bool has_body, std::uint64_t boxes,
                           std::vector<InputDigest> inputs) {
  if (!has_body) return {.program = kNoBody};
  Provenance provenance = provenance_of_inputs(comm, boxes, std::move(inputs));
  provenance.program = digest_of_program(comm);
  const std::uint64_t code = own_modules().code;
  if (comm.all(code != 0)) provenance.code = of_builds(comm, code);
  return provenance;
}

std::uint64_t digest_of_program(const comm::Communicator& comm) {
  return of_builds(comm, own_program());
}

std::uint64_t own_build() {
  const std::uint64_t digest = own_program();
  const std::scoped_lock lock(program_mutex);
  return has_no_file ? 0 : digest;
}

std::string own_first_modules() { return own_modules().first; }

bool runs_one_of(const Builds& builds) {
  const auto has_edit = own_modules().has_edit_of_first;
  return std::ranges::count(builds.digests, own_build()) > 0 ||
         (has_edit && !builds.first_modules.empty() && !has_edit(builds.first_modules));
}

bool has_new_import(const Builds& builds, const Provenance& then) {
  const auto has_edit = own_modules().has_edit_in_job;
  return has_edit && !then.late_modules.empty() &&
         has_edit(builds.first_modules, then.late_modules);
}

void note_late_modules(const comm::Communicator& comm, Provenance& provenance) {
  if (!has_sums(provenance)) return;
  const auto with_late = own_modules().with_late;
  std::string& list = provenance.late_modules;
  list = comm.broadcast(comm.rank() == 0 && with_late ? with_late(list) : "", 0);
}

bool has_sums(const Provenance& provenance) { return provenance.program > kNoBody; }

std::string why_other_inputs(const Provenance& then, const Provenance& now) {
  if (then.boxes != now.boxes) return "";
  for (const InputDigest& input : now.inputs) {
    const auto old = std::ranges::find(then.inputs, input.name, &InputDigest::name);
    if (old == then.inputs.end() || old->digest == input.digest) continue;
    return fmt::format(
        "the store holds another problem: what its run has summed between the steps was made with "
        "other values in the input {}. Give this run a new folder. But if that input holds a "
        "pointer "
        "or unset padding, which differ in each start, declare its values apart under new names",
        input.name);
  }
  return "";
}

std::string why_other_program(const comm::Communicator& comm, const Provenance& then,
                              const Provenance& now) {
  if (then.program == 0 || now.program == 0) return "";
  const auto has_edit = own_modules().has_edit;
  if ((then.program == now.program || (then.code != 0 && then.code == now.code)) &&
      !comm.any(comm.rank() == 0 && has_edit && has_edit(then.late_modules)))
    return "";
  return "the program has been edited or rebuilt since the store was written, or has no file, or "
         "has imported other Python modules of its own than it did then, or a package that it "
         "imports has changed. sbx cannot test what it sums between the steps, or a step that it "
         "may not test. If that is the same, give the problem a checkpoint fingerprint, in the "
         "options or in SBX_FINGERPRINT, and the store adopts it. If not, give this run a new "
         "folder";
}

}  // namespace sbx::run

void sbx::name_program(const std::string& version) {
  run::set_program(base::checksum(std::as_bytes(std::span(version))));
}
