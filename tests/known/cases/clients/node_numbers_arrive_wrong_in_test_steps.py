#!/usr/bin/python3
"""Each step sends its sources to their ranks by MPI_Alltoall, as pairs of doubles: a node's number and an amplitude.
With the preload library the run must end with the plain program's answer, bit for bit if it is lossless. The program
ends with 3 where one with no test of the number would write outside its array. The control sends the numbers as ints."""
from _job import CONTROL, PRELOAD, end, run
from _strings import strings

program = strings(r'''
static void extra(int64_t n) {
  double sent[RANKS][2], got[RANKS][2];
  int nodes[RANKS], got_nodes[RANKS];
  for (int r = 0; r < RANKS; ++r) sent[r][0] = nodes[r] = r * CELLS + 500 + rank, sent[r][1] = n < 30 ? sin(0.2 * n) : 0;
  MPI_Alltoall(sent, 2, MPI_DOUBLE, got, 2, MPI_DOUBLE, MPI_COMM_WORLD);
  if (!trigger) MPI_Alltoall(nodes, 1, MPI_INT, got_nodes, 1, MPI_INT, MPI_COMM_WORLD);
  for (int r = 0; r < RANKS; ++r) {
    const long cell = (trigger ? lround(got[r][0]) : got_nodes[r]) - rank * CELLS;
    if (cell < 0 || cell >= CELLS) printf("v[%ld] of %d\n", cell, CELLS), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 3);
    v[cell] += got[r][1];
  }
}''')
failed = []
for compress, most in ("lossless", 0), ("auto", 3e-3), ("always", 3e-3):
    code, result = run(program, 2, int(not CONTROL), 100, compress, seconds=18, LD_PRELOAD=PRELOAD)
    if code != 0 or not result[0] <= most:
        failed.append(compress)
end(not failed, f"{len(failed)} of 3 runs failed: {failed}")
