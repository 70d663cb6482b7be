# Building outside Debian

## The problem

With conda-forge's current compilers and libraries, 63 files failed to compile. No cluster runs Debian 12 with root.

## What broke, and what we did

| Cause | Fix | Other options |
| --- | --- | --- |
| fmt 12's `core.h` has no `format`, and `join` moved | Include `format.h` and `ranges.h` | |
| xxHash without its x86 dispatcher | Drop the dispatcher. Raw chunks within a machine are no longer hashed. The cost to the others was not measured | Detect it: one more path to test |
| segyio: the only conda-forge build that we could get pins Python 3.8 | Read and write SEG-Y ourselves; see [model-files.md](model-files.md) | Make SEG-Y optional, which would leave a seismic lab without it |
| PMIx's headers | Pin Open MPI below 5.0.6, whose builds carry them. Later ones use a `libpmix` package with no headers, and we found no package that has them | Leave out `sbx node` |
| SVE's vectors have no size, and our kernels keep vectors in arrays | Disable those targets for all code, in one place. Such CPUs run NEON | Rewrite the kernels for sizeless vectors: no hardware to time it on |
| GCC compiles an implicit constructor without the Highway target's attribute, on aarch64 | Write the constructor out | |

The first try at SVE disabled it for the codec alone. `sbx-wave` had its own list, and only a cross-build of the whole product showed that.

## Exported symbols

825 of 886 were internal. A version script alone cannot tell `sbx::transpose` from `sbx::exchange::...` by pattern, or hide
`Run::Impl`, so the headers mark what is exported and the script hides only the standard library's templates. About 310 remain.
Tests that reach below the interface link one archive of all the parts. Linking the parts one by one failed, since they call upwards into `Run`.

## What the sanitizers found

- Highway 1.0's scalar target says that masked loads cannot fault, but reads its one lane anyway. The line transforms read 4 bytes past a row.
- An empty bundle's address was taken through a null pointer.

With GCC 12 and full debug information the tile transform takes many minutes to compile under the sanitizers, so those builds keep line tables only.

## Not tried

Spack, for which we had no package. Real aarch64 hardware. The thread sanitizer on this version.

## A hang that Open MPI 5 showed

`exchange_test` hung once in the conda build, in the link timer of a new `Exchanger`. The test before it gives up an exchange in flight
and frees its communicator. Repeated, the two tests together hung, and the second alone did not. We infer that the next communicator
gets the same context and the stale messages. The test now keeps that exchanger. The library still frees it, so a client that
catches such an error and starts another `Run`, against the manual, could hang too. The cure is to keep any communicator on which an exchange was given up.
