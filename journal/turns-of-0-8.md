# Turns of 0.7 and 0.8 on 128 machines

## The questions

1. With 50,000 steps declared, where do the seconds go from a loss to the next step, and in a save? The fixes of 0.8 added work to both, which nobody has timed.
2. What do real machines' stage logs say that a replay of the tail could gain?
3. What does each round of speed changes gain against 0.7, on one set of machines?

One host has neither the round trips nor the stolen time, and the targets are stated for 128 machines. So that is the smallest cluster that answers them. Five machines try the scripts first.
