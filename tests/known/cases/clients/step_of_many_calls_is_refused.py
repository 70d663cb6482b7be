#!/usr/bin/python3
"""A step makes 4,096 small all-to-all calls, as for 2,048 slices out and back, and has no plan. With the preload library
and default options, it must run: calls that sbx cannot take can go to MPI. The control makes 64."""
from _job import CONTROL, PRELOAD, end, run
from _strings import strings

program = strings('''
static void extra(int64_t n) {
  for (int i = 0; i < (trigger ? 4096 : 64); ++i) MPI_Alltoall(u, 4, MPI_DOUBLE, f, 4, MPI_DOUBLE, MPI_COMM_WORLD);
}''')
code, result = run(program, 2, int(not CONTROL), 5, "auto", seconds=55, LD_PRELOAD=PRELOAD)
end(code == 0 and result[0] < 3e-3, f"exit {code}, error {result}")
