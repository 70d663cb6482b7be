# A term after `end_here` and `finish` is lost

Script: `term_after_end_here_lost_by_a_kill`, found by a model that tested 0.5 (leads). It is open, and no fix is possible.

**How it shows.** In its last turn a program ends and finishes both runs, and then adds that turn's term. It is killed in between. The same command gives an image that is 17% off.

**Proof.** Take that program, and a sound one that differs only in having no term in its last turn, as when it sums every second step.

1. Up to the kill, both run the same instructions on the same memory. So their stores are equal.
2. In the next start `next` returns false for both, and neither reaches the line in which they differ. So again they make the same calls with the same memory.
3. The sound one must end with 0 and the stored image. So the other does.

To take the last turn again would repair both. But `finish` has confirmed the end as saved, and a finished run must take no further step.
Nor can an unbroken start refuse the change, since scaling an image after `finish` is what the manual asks for.
