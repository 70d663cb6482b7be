# shellcheck shell=bash
# For test-install and test-packages: moves to a scratch folder, and uses sbx as an outsider would.
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work" || exit
unset PYTHONPATH LD_LIBRARY_PATH
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_mpi_yield_when_idle=1

# Prints a command's output only if it fails.
quietly() {
  "$@" >"$work/log" 2>&1 || { cat "$work/log" >&2 && echo "failed: $*" >&2 && return 1; }
}

# Runs an example, whose analytic answer is -0.98696.
example() {
  quietly mpirun.openmpi --oversubscribe --bind-to none -n 2 "$@"
  grep -Eq '^u = -0\.98[5-8]' "$work/log" || { cat "$work/log" >&2 && return 1; }
}

# Uses everything under an installed prefix.
use() {
  local prefix=$1 examples=$1/share/doc/sbx/examples here
  here=$(mktemp -d -p "$work")
  quietly "$prefix/bin/sbx" run --machines 2 --ranks 4 --store "$here/store" -- \
    "$prefix/bin/sbx-wave" "$examples/basin.toml" --out "$here/out" --set compress=always
  test -s "$here/out/traces.npy"
  grep -q checkpoint_saved "$here"/store/*/events.jsonl

  quietly cmake -S "$examples" -B "$here/cmake" -G Ninja -DCMAKE_PREFIX_PATH="$prefix"
  quietly cmake --build "$here/cmake"
  for language in cpp c fortran; do example "$here/cmake/strings_$language"; done

  local -x PKG_CONFIG_PATH
  PKG_CONFIG_PATH=$(dirname "$(find "$prefix"/lib -name sbx.pc)")
  # shellcheck disable=SC2046
  {
    quietly mpicc.openmpi "$examples/strings.c" -o "$here/c" $(pkg-config --cflags --libs sbx) -lm
    quietly mpifort.openmpi "$examples/strings.f90" -J "$here" -o "$here/fortran" \
      $(pkg-config --cflags --libs sbx-fortran)
  }
  example "$here/fortran"
  example -x LD_PRELOAD="$(pkg-config --variable=preload sbx)" "$here/c"
  grep -q "sbx preload:" "$work/log"

  example -x PYTHONPATH="$(echo "$prefix"/lib/python3.*/dist-packages)" \
    /usr/bin/python3 "$examples/strings.py"
}
