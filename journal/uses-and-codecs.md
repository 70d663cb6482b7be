# Uses, and one interface to a codec

## The problem

A plan had one history and one noise. An FFT library owns four plans and sends nine fields through them, so
each field was predicted from another: 17 bits a value against 7.7, and one sensitivity for unlike data.
`Level` was a wire byte, an order of cost and a chain of fallbacks at once, and no layer above could bring a codec.

## Uses

| Option | Outcome |
| --- | --- |
| Ask for a plan for each field | The old advice. A library's user cannot follow it |
| Find the period in the data, as the preload library did | A guess, limited to 12, and it gives no sensitivity |
| **A use is a plan's k-th start in a step** | Chosen. 20 uses of one plan send within 2% of the bytes of 20 plans (`exchange_test`) |

A step that starts its plans in another order puts noise where it was not measured. So the exchanger lists each
step's uses, and the checks price any new list. The use is also in a frame's checksum, so ranks that disagree halt.

The default memory was what the plans send, which gave 36 plans nine times that of four. It is now the state's
size, or the four largest arrays.

## The interface

The pipeline asks for an *effort*, and sends raw values itself. How a codec falls back, and its first byte, are
its own. A frame says only whether it is coded. Rivals are codecs too.

Two things were built for the spectral layer and removed, since it ended up not needing them: showing the sender
each chunk as delivered, and an axis that is never cut (commit 0745c15). The return legs work from exact values.

## Within a machine

A raw chunk was packed, checksummed, copied by MPI, checksummed and unpacked. Four ranks on a busy Zen 5, one
transpose, the lower tercile of 60, in ms:

| Grid | Frames | MPI datatypes | A shared window | One copy, as a floor |
| --- | --- | --- | --- | --- |
| 32 x 32 x 32 | 0.034 | 0.017 | 0.012 | 0.002 |
| 24 x 256 x 96 | 0.345 | 0.161 | 0.132 | 0.030 |
| 96 x 384 x 96 | 2.09 | 0.65 | 0.74 | 0.21 |
| 96 x 384 x 384 | 9.46 | 5.10 | 4.18 | 2.66 |

The last three columns were loops in a test program, and only datatypes were built into the pipeline. They are
about as quick as a window, and need no buffer the size of the field, no files and no synchronisation of our own.
In the pipeline they came within 6 to 30% of the loop.

These chunks lose their checksum. A receive names its sender and MPI keeps the order, so none can be stale. With
`SBX_HISTORY` both ends still compute the checksum, so fault tests check the path that users run. MPI now touches
the client's arrays, so a failing plan gives its copies half a second to end before the error unwinds them.

## Polling

| Finding | Change |
| --- | --- |
| With four plans open, a poll that finds nothing takes 9.6 us over TCP, and the FFT polls every 50 | `progress` then rests 30 times as long, up to 0.5 ms. The host was too busy to show the gain in a step |
| A probe for any source takes 61 ns on 4 ranks and 190 on 192, so about 3 us on 4,096 | It rests 50 ns a rank after a miss. A posted receive takes 20 ns at any size, but needs a further copy; not built |
| Checking a layout summed a vector with an entry for each rank | One word, and the vector only on a mismatch |
| A stream is open long before it sends, so the pacer took the link for 4 to 10 times slower | It times from the first message to the last |
