// The functions that take the place of MPI's have both its names, MPI_ and PMPI_, because MPI's own
// Fortran layers (mpif.h, mpi and mpi_f08) call the second: so they arrive here with their handles
// and MPI_IN_PLACE already turned into C's.
#pragma once

#include <dlfcn.h>
#include <mpi.h>

// NOLINTBEGIN(cppcoreguidelines-macro-usage): only a macro has a function's name.
/// Declares `next`, which is MPI's own `function`.
#define SBX_NEXT(function) \
  static auto* const next = reinterpret_cast<decltype(&(function))>(dlsym(RTLD_NEXT, #function))

/// Gives `PMPI_name` its other name.
#define SBX_ALIAS(name) [[gnu::alias("PMPI_" #name)]] decltype(PMPI_##name) MPI_##name
// NOLINTEND(cppcoreguidelines-macro-usage)
