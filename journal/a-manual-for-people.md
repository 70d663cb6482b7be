# A manual for people

## The problem

The manual had 51,000 words by `wc -w`, apart from the formats, and no tutorial. Over half of the README was known issues. A model that tried 0.4 as a new user
could not find which way in suited its solver, nor how to work out `net_input`, nor that its own files were not rolled back.
Each mended bug had added its special case to a page, in the words of the code.

## What was chosen

| Option | Outcome |
| --- | --- |
| Shorter sentences for the same rules | Not taken. Sentences such as "If it blames itself and a member is absent, each such try first waits half of `--wait`" were short already |
| A few long pages, one for each part of the manual | Not taken. Comments and the journal name today's pages, and a reader looks up one topic at a time |
| Keep the pages, and keep in each only what a user must do or may rely on | Taken. The pages without speed figures went from 47,000 words to under 18,000, with a tutorial and four new how-tos |

A rule stayed if breaking it can give a wrong answer or lose work, or if an ordinary program meets it. A rule left if sbx enforces it and its message names the remedy, or if it only says how sbx works inside.
The sections that were shortened are whole at the end of their designs' entries, under "In full, as the manual had it". Nothing keeps those copies up to date.
The cost is that a tester of rare cases, such as a folder that moves between file systems, must now read the journal.

## What keeps it true

- `tests/manual` runs the tutorial's commands as they stand, and compares the ports' answer with the original's. It also holds the snippets to the programs, and the known issues to their scripts.
- `scripts/check-links` reads comments and messages as well as pages. At its first run it found six journal entries that the code named and nobody had written yet.

Nothing tests the other pages' prose. It was taken from the old pages. Once, its names and quoted messages were searched for in the code, and its defaults compared with `options.hpp` and `sbx node --help`.

## The tutorial's port

It has 48^3 cells in float64, two ranks and 160 steps. All four programs print the same norm to six digits.

| Program | Fewer bytes | Verdict |
| --- | --- | --- |
| FFTW-MPI alone | | |
| Under the preload library, with no `report` | 3.1x | `twin`, in 256 steps |
| With `net_input` | 3.2x | `balanced`, in 5 |
| On `sbx::Fft` | 11x | `balanced`, in 5 |
