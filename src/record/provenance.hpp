// What a body sums into `Bytes` depends on the program's text and on its inputs, and no test step
// shows either. So a store keeps their digests. docs/bytes.md has the rules.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "record/record.hpp"

namespace sbx::run {

/// Of a run that has `Bytes` other than notes. `boxes` and `inputs` are this rank's. Collective.
Provenance take_provenance(const comm::Communicator& comm, bool has_body, std::uint64_t boxes,
                           std::vector<InputDigest> inputs);
/// The same without the program.
Provenance provenance_of_inputs(const comm::Communicator& comm, std::uint64_t boxes,
                                std::vector<InputDigest> inputs);

/// Of the builds that the ranks have. Collective.
std::uint64_t digest_of_program(const comm::Communicator& comm);

/// These three are of this process. The digest is 0 if the program has no file.
std::uint64_t own_build();
std::string own_first_modules();
/// Whether it runs the program that had those builds.
bool runs_one_of(const Builds& builds);
/// Whether a package, or a module that was imported late, has changed since then.
bool has_new_import(const Builds& builds, const Provenance& then);

/// Adds those that an interpreter has imported since its first run was made. Collective.
void note_late_modules(const comm::Communicator& comm, Provenance& provenance);

/// Whether the run has a body, and `Bytes` or images that it may sum into.
bool has_sums(const Provenance& provenance);

/// The refusal of sums that were made with other inputs, or nothing.
std::string why_other_inputs(const Provenance& then, const Provenance& now);
/// The same for those of another program. Collective.
std::string why_other_program(const comm::Communicator& comm, const Provenance& then,
                              const Provenance& now);

}  // namespace sbx::run
