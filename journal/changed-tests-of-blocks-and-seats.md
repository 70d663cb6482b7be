# The tests that blocks, seats and images changed

A test that is outdated may only be replaced by one as strict. Two readers (models), which wrote none of these changes, compared the tests with those of `f1b12413`.

## Changed tests

| Test | Verdict |
| --- | --- |
| `old_pieces`, with frames | **Not as strict.** Its steps are now paced, so they no longer ran far ahead of a save that mends. The campaign has `unpaced_frames` again, whose five scenarios passed with seed 1. They can end before an awaited save, so CI has only the paced one |
| `AMistakeInThePythonSourceDrainsNoMachine` | **Not as strict.** Two new tests hold that two crashes on one machine do not drain it, and that a bug which always strikes it first never does. The old promise is gone: a third `NameError` on one machine alone now drains it, since the message is no longer read |
| `Bytes.OverTheWholeGridMayBeginAsAModel` | **Was deleted.** It is back, for copies and for shares, and also compares the bytes |
| `KeepsRowsWithinMachinesUntilBlocksGetThin` | **Not as strict.** Its replacement pinned no mesh. Six are pinned now. They are what `decompose` chooses, and were not each timed against the others |
| `TradesBytesForFewerMessagesOnlyWhenBlocksAreTiny` | As strict: one line has another mesh, and now pins all three axes |
| The two tests of `Deal` | As strict: the same cases and limits, through the new interface |
| `WaitsForNoRankOutsideItsRowAndItsColumn` | As strict, but its ranks joined in blocks only on a host with one core. It now takes one core and two |

`TheSameBoxesOnFewerMachinesKeepTheirPrices` now allows 55 calls, and not 40, so it is **looser**. A moved restart [follows an error again](restart-on-other-boxes.md), and takes 50.
We kept that for the same boxes too, since other blocks get the noise. With the carrying switched off it takes 73, so the test still tells the two apart. One of the readers made this change, and nobody else has checked it.

## Tests that failed now and then

| Test | Cause | Remedy |
| --- | --- | --- |
| `test_quake` | A bug in sbx. A line for test steps reset the count of timed steps, so a run whose last checks took over 2 s printed no line for its last step | That line is always printed. `test_last_line.py` failed before the fix |
| `c_api_test` | Its fixture called `sbx_finish` after a test's arrays had left the stack | Those tests finish their own runs |
| `EndsEachLossyStepBeforeAFarRankHasJoinedItsSums` | On one core, blocks put the far rank in the first one's line, and the test hung | It places its ranks, and takes one core and two |

The first was found by repeating the new tests beside a full lint, and the last by asking what a host's cores decide.
