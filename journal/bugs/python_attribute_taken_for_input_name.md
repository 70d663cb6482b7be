# A Python attribute was taken for a global that names an input

Script: `python_attribute_taken_for_input_name`, found by a model that tested 0.5 (connectors).

**How it showed.** A step called `state.values()`, and the body reused a loop variable `values`. The run was refused for a changed input.

**Cause.** Every name in `co_names` was looked up among the globals.

**Fix.** Only those that an instruction loads as a global are.

**Test.** `rebound_names` in `tests/bindings/python_input_checks.py`.

**Cost.** The solver's functions are disassembled once a run.
