# Where round-off is loud

Written by a model. The code is `src/verify/loud_places.cpp`.

## The problem

The final tests took round-off to be even. It goes with the field's values, so on a grid of a million nodes, nine may have a third of it. Model testers got wrong states and traces from that, with no fault.
An earlier form was even only where noise enters, and blind elsewhere. It now starts from a state that fills the grid.

## Keeping a map

| Option | Result |
| --- | --- |
| Shape it like the last state | That misses a source which has ended. Not built |
| A sum for each tile | It is another array to save, and to deal out to other boxes. Not built |
| A random sample of nodes | It misses a place with under a thousandth of the round-off. Not built |
| **For each plane of each axis, the sum over time of its highest value's round-off** | Chosen. The least of a node's three entries bounds its own. It is 76 kB for 6,300^3 nodes, on any boxes |

A rank takes it where it measures round-off already, in one more pass over the state every 64 steps or more. A save adds one reduction.
The bound is tight at a loud place and loose elsewhere, so only what is over four times its mean counts. Even noise stands for the rest.
My first map had only the largest array's grid, and so lost a pressure beside an interleaved velocity. Each grid now has its own.

## The verdict

A twin has as much round-off in the loud places as elsewhere, at most. A later shot that would skip its twin follows its own loud places for 32 to 256 steps, unless even growth by the fourth power of the age could not matter, as in double.

Sources at `S` scattered places give the map `S^2` or `S^3` loud ones. The twin has a margin of 32, so by this count it dilutes each beyond that from about 32 such sources in two dimensions, and 6 in three. No run has shown a miss.

## The audit

Its early end goes by the loudest value on the grid, so loud places in its noise would keep it from ending early. It first reads the receivers on the map alone, with no step, as if all that round-off stayed near its place for the whole run. Only if that could break a limit does its noise get the map's shape.

A plane wave rounds alike along its front, and a receiver that takes the mean hears all of that. If the map is level along some axes and not along another, the audit's round-off is the same along those. An oblique plane wave is not seen.

The main job's audit took the same steps as before.
