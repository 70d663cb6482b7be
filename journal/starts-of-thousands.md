# Starts and restarts of thousands of machines

Reading the code and simulating it had shown several things that grow with the job. The launcher's times here are simulated, with the real protocols and one seed. Nothing was run on a cluster.

## A first start with a few members down

A first start needed every member. If one machine in a thousand is down, 63% of starts on 1,000 fail, and 98% on 4,000.

The rule kept empty disks from outvoting an absent member that holds a begun job. That holds with less. A job that has begun has its vote on a majority's disks.
If `k` members are absent, at least `majority - k` of those present voted. One that remembers spreads its view, and then the old rule applies: an empty disk votes only after half of the others have answered.

So after four timeouts, a member counts as caught up if at most `k = min(spares, majority - 2)` are absent, and nobody present has a view, a proposal or a piece.
To be wrong, every present disk that knew the job must have been wiped, which is at least two, and the rest be away. The output folder's mark then still refuses a start from step 0.
That is weaker than before in one case: a new member list whose only old member is down, with no mark and no archive. That [happened](bugs/first-start-forgets-late-holder.md), so the four timeouts became the whole `--wait`. The first starts below are from before that.

| Option | Verdict |
| --- | --- |
| Any majority | One wiped disk and one that never voted could begin again beside a job on three members |
| A second kind of quorum | Every rule of voting would need it |
| **Count as caught up, and let the usual retry open a round** | Chosen. It is one condition |

## Witnesses

A node that starts again asked members until over half had answered, 32 in each heartbeat. An earlier simulation reached 999 and 3,999 contacts, in 11 and 35 s.
A node with a record of its own now needs 32 answers. Its neighbours give some 20, and it asks a few more in each heartbeat, by a stride that spreads over the racks.
At worst an old disk votes twice in a round, which [is harmless](membership.md#forgotten-votes). An empty disk still needs the majority, since the argument above rests on that. So a resume with many new disks still makes many contacts.

| `scripts/test-scale`, and its small version in CI | 1,000 nodes | 4,000 nodes |
| --- | --- | --- |
| First start | 0.5 s, 27 contacts | 0.6 s, 31 |
| First start, 0.3% down | 20.9 s, 27 | 26.2 s, 31 |
| Resume, 0.3% down | 11.0 s, 58 | 11.1 s, 55 |
| The first machine is lost | 5.6 s, 30 | 6.0 s, 34 |
| An eighth is cut off | 5.4 s, 54 | 5.8 s, 59 |

The resume at 1,000 is no quicker.

With 16,384 ranks on 4,000 machines, a save and a restore that replaces one machine both finish, and no rank has over 44 peers. The pieces are tiny there.
The manifest has 0.39 MB, so the two jobs send 1.7 and 1.8 GB in all. That simulation takes 8.4 GB of memory, and the script 8 minutes on a busy host.

## Smaller changes

| What grew | Now | Evidence |
| --- | --- | --- |
| Rank 0 took traces from every rank directly | They stream up a binomial tree, in messages of 4 MiB and with a checksum. The list of machines goes the same way | A test on four ranks. Sockets were not counted again |
| Ranks that were out of descriptors outlasted SIGTERM | libsbx raises the soft limit, and a stop ends after an hour with no step or save | A simulation of the deadline. The hang itself was not repeated |
| Rank 0 read all stores in turn, and after 30 s took them for empty | 32 threads read them. The 30 s count from the disk's last call, and then give 70 | A test with a slow and a hung disk. Sharing them among ranks lost, since only rank 0 is known to see the folder |
| Pruning the archive had 30 s for all ranks' files | Each deletion counts as progress | Only the existing simulations |
| A restart waited for the archive's syncs, for its claim and its roster | With a launcher's vote, and nothing newer in the archive, the first copy claims it | `sbx-wave` on five namespaces, with syncs of 25 s: from a lost machine to the next step took 63.3 s before, and 7.0 s after. Each ran once on a busy host, and was ended there, with no answer to check |

The late claim has a cost. Until the first copy, a job on other machines that resumes from the archive meets no newer claim there. That was already so whenever a claim failed.

## Nodes that come late

With one member down, the nodes that had waited their four timeouts outvoted those that started later. Those then had empty disks in a job with a history, and each asked a majority.
The wait only gives the absent a chance, and the argument above does not rest on it. So a node now counts as caught up once any member has waited. With 140 nodes that start over 30 s, none has 30 contacts.

A start with every member did the same on [cold paths](patience-at-scale.md). A node heard of the vote before all its neighbours' links were up, and one of 260 reached 185 contacts. It now gives those links their time first.
That left over 50, which I wrongly put down to the faults. They were second opinions on peers that are no neighbours, which decide nothing. Without those, no node has 40 after the start.
An empty disk that joins a job with a history still asks a majority. Gossip cannot stand in for that, since nothing shows that a relayed answer is newer than this life.

## The manifest

Every machine gets the manifest at each save, and it had some 160 bytes for each rank.

| Option | Verdict |
| --- | --- |
| List each kept set once, in a file of its own | Not built. A manifest would no longer be whole by itself, so a restore, a branch, the archive and every reader would have to find and mend those lists. The state's own boxes would stay |
| **Write the pieces in columns, as runs of equal differences, and each distinct column once** | Chosen, as format 7. Only the writer and the reader change. The floor is the 8 bytes of each piece's checksum |

A made-up manifest of 4,096 ranks, with a state and three kept arrays, went from 550 to 226 kB, of which 131 are checksums. It still grows with the ranks, and still goes to every machine.
The simulation of 16,384 ranks on 4,000 machines now has a manifest of 0.20 MB, and its two jobs send 0.9 and 1.1 GB. With the one tree of calls, a rank has up to 53 peers there, for 44.

## The archive

At most 256 ranks write to it at once, in waves that are spread over the machines. A wave waits for its slowest writer. Up to 16 threads prune it. Neither was timed, since no parallel file system was at hand.

A file still takes three renames between folders, which Lustre 2.15 makes under one lock. They are the [fence](fencing.md): a rename within the store's folder would still work for a replaced owner, through NFS's cached handle.
One folder for each set would need one such rename, but changes the layout for every reader. At a guess of 1 ms each, 4,096 ranks spend 12 s of a 10-minute interval on them, in the background.

## Not done

A restart still reads the model again. A cache of each rank's box would pass over the comparison of the machines' copies of the file, and the job's scratch folder is no place for gigabytes.
Each save still waits for the archive's mark.
