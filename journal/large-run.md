# The run on 1,000 machines

## The questions

[The rehearsal](rehearsal.md) left these, and one host cannot answer them.

1. On 272 machines, just over the 256 from which a first packet can take seconds, with the large run's cells a machine: does a job start, what do its checks cost, and is any sound machine blamed?
2. On about 136: does the commit for the large run come through the large run's faults, and through a loss during the first checks, with the right answer?
3. On 1,000: what is the gain over raw, what does a fault cost, and where does a step's time go?
