# Taking the speed work out

After 0.3, one stretch of work mended the FFT's race, surveys, old pieces, seating and model files, and also rebuilt the lossy engine for speed.
CI refused it for one [unsound test](bugs/checker-test-counted-on-a-save.md). Its small commits were lost, and commit 48d620f is their sum. Commit ids
that the journal gives for that stretch, such as d3ddc52, are not in the history.

The engine was unfinished. It missed every speed target, made `sbx-acoustic` twice as slow, and had 7,400 more lines that no independent tester had
met. The last speed fix before it had brought the race. So the engine is 0.3's again.

| Option | Verdict |
| --- | --- |
| Keep it all | Each route would need its 50,000 steps again, and 197 reports of bugs name lines that it had rewritten |
| Undo it commit by commit | The commits no longer existed |
| Restore folders from 0.3 | Chosen. The two kinds of work hardly shared a file |

`src/spectral`, `src/codec`, `src/exchange`, `src/comm`, the bindings, `sbx-acoustic`, `sbx plan`, the physics of `sbx-wave`, the benchmarks and their
tests and pages were restored. It compiled at the first try, with two accessors of `Exchanger` put back for the rules on surveys.
`bench/trial.py` keeps its changes, since an exact reference may no longer resume a lossy store. No speed work was kept.

The race had been mended by the star's design, so that fix went too. [late-ranks.md](late-ranks.md) has the one that replaced it.

The pages on the star, the strip codec, the post and the stage clock stay in the journal, each with a note at its top.
