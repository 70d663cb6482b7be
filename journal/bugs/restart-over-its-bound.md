# A restart added more than its tolerance

Model testers found it, with `round_off_restart_breaks_its_bound`, `round_off_restart_exceeds_its_tolerance_on_a_background` and `restart_of_a_heavy_node_breaks_its_bound`. They found two faults in my first fixes, with `save_shows_the_energy_a_negative_density` and `float_energy_hides_a_restarts_error`.

**How it showed.** One restart added up to 68 times its bound at `round_off`, and 5 times in a lossy run.

**Cause.** The error was bounded in the arrays' norm, or by a price from one draw.

**Fix.** A save [reads its error in the solver's energy](../a-restarts-bound.md), and rounds more finely until it fits.

**Test.** The two of a restart in `tests/accuracy/test_history.py`.
