# `auto` stayed raw on a slow link

Models that tested 0.3 found it. Scripts: `auto_stays_raw`, `auto_stays_raw_2`, `auto_times_the_first_plan`.

**How it showed.** A whole run went uncompressed at 25 MB/s a rank after a spell of crowded cores, or at 150 MB/s if its first plan was a gather.

**Causes.** A raw run timed the link again only when its steps slowed, so a reading that was wrong from the start stood for good. And every timing rehearsed the first plan, though a gather has a shared link to itself.

**Fix.** A raw run also times the link when a step takes 1.5 times what its work and the link's reading explain, within the same 1% of the time. A later plan that keeps 1.5 times as many ranks busy takes the timing over.
Taking the wait itself for the link's time was the other option, but latency and imbalance would then turn compression on.

**Tests.** `Policy.FindsASlowLinkThatItMisreadAsFast`. The gather has only its script, since it needs a shaped link. **Cost.** One more reduction for each plan, and a few timings.

**What failed.** At first a timing on crowded cores, which is dear, put the next one off for hundreds of steps. A raw run's first timings now come after 6, 18 and 54 rounds at the latest.
`auto_stays_raw` then passed with 21 shots on two cores of its own. It failed once on cores that other work crowded throughout, which its text rules out.
