# Axes that count down, and a lone density, were read as a model

A model that read the code of 0.4 suspected both, and another reproduced them with the tests below.

**How it showed.** On a cube, netCDF axes named `(j, i, k)` or `(n3, n2, n1)` were read as x, y, z. A file whose only array was
`slowness` or `rho`, with no units, was run as speeds. Each run ended with 0.

**Cause.** Counting names were taken to say nothing, whatever their order. The only array was chosen with no look at its name.

**Fix.** Two equal sides whose names count down need `model.axes`. They are not turned, since `n1` is the depth for some writers and x for
others. `phony_dim` numbers still say nothing: they are in the order of the whole file. A lone array needs `model.dataset` if its name,
its description or its group speaks of another property, and its units are no speed.

**Not taken.** To accept only known names of speeds would refuse `data`, `Band1` and `marmousi`. So a property under a name that is not listed still passes.

**Tests.** In `test_model_signs.py`: `rows_first.nc`, `counted_down.nc` and `test_a_lone_array_of_another_property_must_be_named`.
A model that tested the fix found "constant density model" refused. That phrase now passes. Seven sound files beside them, from `counted.nc` to `speed_by_units.h5`, are read as before.

**Cost.** A sound file with such names needs one key.
