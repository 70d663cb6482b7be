#!/usr/bin/python3
"""A program with no Run sends three arrays a step by MPI_Alltoall, with a count that changes from step to step, as for
particles. Under the preload library, its memory must not grow with the steps. In the control the count stays the same."""
from _job import CONTROL, PRELOAD, build, end, run

program = build(r'''
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
int main(int argc, char** argv) {
  static double sent[300], got[300];
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int part = 0; part < 10; ++part) {
    const double start = MPI_Wtime();
    for (int call = 0; call < 3 * 2000; ++call) {
      const int count = 50 + call / 3 % atoi(argv[1]);
      MPI_Alltoall(sent, count, MPI_DOUBLE, got, count, MPI_DOUBLE, MPI_COMM_WORLD);
    }
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    if (rank == 0 && part % 9 == 0) printf("result %ld %.2f\n", usage.ru_maxrss, MPI_Wtime() - start);
  }
  MPI_Finalize();
}''', "c")
code, result = run(program, 2, 1 if CONTROL else 97, seconds=55, LD_PRELOAD=PRELOAD, SBX_COMPRESS="always")
if code != 0:
    end(False, f"exit {code}")
growth = (result[2] - result[0]) / 1000
end(growth < 3, f"grew by {growth:.1f} MB, and the last steps took {result[3] / result[1]:.1f} times as long as the first")
