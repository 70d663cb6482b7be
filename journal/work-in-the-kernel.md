# Work that the kernel does for a rank

Outside a `Run`, a process counted as working if it faulted, read or wrote, or had five times more user than system time
([stuck-starts.md](stuck-starts.md)). Two sound jobs ended with 70. In one, rank 0 sends its results with `send`, which
`/proc/PID/io` does not count. In the other, two ranks exchange large blocks, which the kernel copies.

| Option | Why not, or why |
| --- | --- |
| A lower ratio | Two busy ranks measured 1.2 to 3.3 for blocks of 8 kB to 32 MB, when yielding. Waits reach 1.2 |
| The sockets' byte counts | Mends the first job only, and needs every descriptor of every rank |
| Sampling the memory's content | Sending changes nothing, nor does an iteration that has converged |
| Soft-dirty bits | Clearing them write-protects pages, which a network card may be using. Sending dirties none |
| **The pages' referenced bits** | Chosen. The kernel's copies set them too, and clearing them changes no mapping |

Pages of anonymous memory that one process touched between two looks:

| It | Pages |
| --- | --- |
| Waits in MPI from Python, up to 32 ranks over TCP and shared memory | At most 69 |
| Sends one buffer of 1 MB again and again | 306 to 352 |
| Exchanges 8 MB, partly in huge pages | 1,251 to 1,298 |

The limit is 192. Taking a wait for work would hang a job for ever, so every doubt lowers the count: files' pages and huge
pages are left out. The look walks the page tables, so it runs on its own thread, four times in a stall timeout, and only
while nothing else shows work.

Left: work in the kernel on under 0.8 MB, or only on huge pages, still looks like a wait. Waits of thousands of ranks were not measured.
