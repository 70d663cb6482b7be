# A late rank hid an endless loop

A model tester found it before 0.8 was released. Script: `one_late_rank_hides_an_endless_step`.

**How it showed.** A step iterated for ever on a NaN, with a sum in each turn, and one rank was 0.4 s late once in 2 s. No stall was found in 20 s, with a timeout of 4 s.
A loop of slow exchanges or operators in a first step, or outside the steps, was hidden in the same way.

**Cause.** Any call into sbx that lasted three looks [counted as sbx's own work](../own-work-is-life.md), however often the client made it.

**Fix.** `ClientsExchange` marks the exchanges, sums, transforms and operators, and the MPI calls that sbx takes over. A client's call counts only the first time for its plan, until a step begins or ends.
Helper threads no longer count by themselves. The script's stall is now found in 4 s.

**Tests.** `Life.IsNoExchangeThatTheClientRepeats` and `test_an_endless_loop_of_slow_exchanges_is_a_stall`.
