# Seeing that each source acts

## The problem

A first start shows that each amplitude [changes the result at its extreme](sweep.md), by a local step for each. It takes one in 400 of the run's steps at each end of the list, so 250 with 50,000 steps.
No large run had declared so many. On 128 machines they took 71 s of a first start's 200, in one stage that a loss begins again.

## What was tried, and lost

Each source got a code of about ten bits, half of them set, and step `b` fired the sources whose bit `b` is set. A patch of 32 values that follows just one code has seen that source act. Any other source still got a step of its own.
[The patch](sources-by-code.patch) passes its unit test, where 250 sources take 22 steps. On `sbx-wave` it only added steps:

| | Test steps of a first start, with 144 sources and 50,000 steps |
| --- | --- |
| 0.7 | 436 |
| 42026222 | 438 |
| All 250 in one set of codes | 449 |
| Each end of the list by itself, on a later commit | 458 |
| And a patch compared with itself, not with an unforced step | 463 |

The second half of `sbx-wave`'s amplitudes all shift the mean, so they act on every patch with one shape. Of 125 real sources the codes named 2, and we did not find out why. Their corrections may reach too far.

## What is left

The stage now [keeps its progress](checks-that-go-on.md). `sbx-wave` could also send the shifts of the mean as one amplitude, but that would change the identity of every stored run.
