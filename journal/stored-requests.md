# A stored result serves only a request that it meets

0.3 held a resumed store to one thing: the ledger's error against the new tolerance. Two programs showed what that misses.

| Program | 0.3 | Now |
| --- | --- | --- |
| A reference run with `compress = "off"`, in the lossy run's store | The lossy bits, so the check showed no error | The exact bits |
| A shot at a tolerance of 0.05, then at 1e-4 | The state met 1e-4, so the old verdict stood; the traces were 3.5 times over their limit | Audited again, and taken again |

Reading the options gave four more: `block_bound`, the checkpoint tolerance, a field's own bound, and `validated`.

## What is stored

| Option | Why not, or why |
| --- | --- |
| The last start's options | A loose start followed by a tight one would pass for tight. A loose start that lost nothing would be thrown away |
| The options in the fingerprint | Refuses a looser request, which is sound |
| **The loosest bounds under which the pass has really lost bits** (`run::Leeway`) | A start that lost nothing leaves no trace, and a second pass clears it |

A verdict needs only the tolerance of the start that saved it. A start with a lower one drops the verdict as it restores, so no later
save can hold it. The traces' audit runs whenever the verdict is pending.

`noise_share` and `fading_db` promise nothing of a result, so they are not held.

## Taking the steps again, or refusing

A refusal keeps the stored steps, but the user must then find a new store, folder and archive. A lower tolerance already started over
in 0.3, so the other bounds do too, by the same path. A loop on `end_step` cannot be taken back by sbx, so it is refused.

The price: switching to `compress = "off"` halfway now costs the lossy steps so far. 0.3 kept them, and said `"compress": "off"` of the result.

## Runs that read another's results

Taking a finished run again made a new hole. A migration's backward run may be exact and finished, and so meet any request, while its
image came from the lossy frames of the forward run. Comparing solvers does not show frames that are read between the steps.

Starting every later run over would repeat a whole survey for one shot, and a crash between two runs would lose the news. So a pass records
which finished runs were read while it went on, and their steps given up (`run::Inputs`). It starts over when that number changes.
Results that reach it by a file, or are read before its `restore`, are not followed.

## Stores of 0.3

They record no bounds. A verdict is given again, which costs time once. Lossy steps count as having had no `block_bound`.
A rounded field counts as meeting any bound but a lossless one: otherwise every such store would start over under its own settings.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Changing the settings

A store, finished or not, serves only a start that asks for no more than it has.

| The new start has | sbx |
| --- | --- |
| A lower `tolerance`, or no longer `validated` | Audits and judges the steps again, and starts over if they fail |
| `compress` off or lossless | Starts over, if any bit was lost |
| A lower `block_bound`, checkpoint tolerance or bound of a `Field` | Starts over, if bits were lost under a higher one |
| An earlier `Run` that has started over | Starts over, if it read that run's frames or kept arrays |

Starting over replaces the stored steps. In case a setting was mistyped, an unfinished run first warns and takes its pass to the end:
stop it before then, and the earlier settings resume it. A finished run starts over at once. A loop on `end_step` is refused instead.
