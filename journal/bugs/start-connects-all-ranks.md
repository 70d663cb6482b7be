# Every start connected every rank to every other

**How it showed.** On 32 machines of four ranks, a start made 7,936 connections where 0.5 made 986. By count, 1,000 such machines would need 8 million.

**Cause.** The test of the archives runs at each start, even with no archive. It used `MPI_Iallgather` and `MPI_Iallgatherv`, which Open MPI sends between all pairs.
`Communicator` has always gathered by reductions, but this code cannot use it, since it also runs inside `MPI_Finalize`. The simulations have no MPI, so they saw nothing.

**Fix.** It gathers by a bitwise or too. No other gather of MPI's is left in the library or the solvers. The one all-to-all mirrors a call of the program's own.

**Test.** `tests/comm/test_growth.py` counts the sockets and collectives of `sbx-wave` on Open MPI over TCP. Connections to a rank's row and column are left out.

| A rank's share, in a first start | 9 ranks | 36 ranks |
| --- | --- | --- |
| Connections, 0.6 | 5 | 26, which is all |
| Connections, now | 5 | 12.7 |
| Collectives, now | 613 | 604 |
