// Finds the fields of a list of structs that are in a unit far from 1, such as a permeability of
// 1e-14 beside a porosity. A form's sums take such a field for the round-off of the others, or for
// the low half of a double. See journal/bugs/a-field-in-a-far-unit-was-missed.md.
// Every call is collective.
#pragma once

#include "comm/communicator.hpp"
#include "record/input_summary.hpp"
#include "record/state.hpp"

namespace sbx::run {

/// Each rank's values begin with a struct. Those of no type are read as floats or whole numbers.
FarFields find_far_fields(const comm::Communicator& comm, const InputPart& values);

/// Whether the `values` have one of those fields with an edit. The sums count only if they lie
/// `in_same_places`.
bool has_edited_field(const comm::Communicator& comm, const InputPart& values,
                      const FarFields& stored, bool in_same_places);

}  // namespace sbx::run
