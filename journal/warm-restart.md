# A warm restart

On 128 machines it took 40 s from a destroyed machine to the next step. A shim around MPI listed each collective of a restarted `sbx-wave`, with its callers and its CPU time.

| Cause | Change |
| --- | --- |
| Listing the sources heeded a stop every 32 steps, twice over | The gaps grow, up to 30 ms |
| Each source's place was compared by a local step of its own | The local signature has all places, bit for bit |
| The declared inputs were summarised again, in every order | The nodes keep the summary, under one sum of the inputs' digests |
| Every rank surveyed the machine's hardware in `MPI_Init` | The PMIx server shares its own survey |
