# Output reads a stale ghost cell after `no_stale_ghosts`

Script: `stale_ghosts_against_your_word`, a known issue of 0.5. It is open. [Ghost cells](../ghost-cells.md) has the earlier options.

**How it shows.** After a resume on other boxes, the output takes `fmax` of a cell that sbx has set to NaN, and gives 0 for 5.

**Tried: a signalling NaN.** Arithmetic on one sets the processor's flag for an invalid operation, which sbx could read after the output. I tried that alone, in NumPy:

| The output | Its result | The flag afterwards |
| --- | --- | --- |
| `fmax` of one cell, as in the script | NaN | Clear |
| `fmax` of a row, `nansum`, or `where(a > 0, a, 0)` | 0 | Clear |
| Sound: scales the padded array, and drops the ghosts | Right | Set |

So it misses the slips and accuses a sound program.

**Why no value can be restored.** A new box has ghosts where no old box had any, and a stale one would hold its neighbour's value of a step that only the program knows.
A sound output that fills them only when it needs them leaves the same memory after each call. The two differ only in what they write, which sbx does not see.
Without the call, this resume is refused.
