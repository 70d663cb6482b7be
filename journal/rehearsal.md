# Rehearsing the run on 1,000 machines

## The questions

One host cannot answer these, since its machines share one kernel's network and are all equally quick.

1. On 32 one-core machines with four ranks each, before machines act as blocks: do the scripts work, where does the CPU time of a step go, and how much do the machines differ?
2. On 128 of them, afterwards: what do blocks and seating gain over 0.4 and over raw, and how long does a destroyed machine cost?
3. There, with the three faults of the large run: is the answer right, is no sound machine blamed, and does it all fit in half an hour?
4. On 16 four-core machines: what is the gain over raw?
