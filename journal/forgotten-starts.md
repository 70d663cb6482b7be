# What places and wiped disks forget

Version 0.6 listed three ways in which `sbx node` could pass over a confirmed save, or end a live job. In each, a rule of the nodes rested on a guess.

## A holder that has lost its place

A place was both a vote and the only way to a store. It was kept for `--wait`, or for less if a count of copies said that no piece could be lacking.
A holder that came back later knocked in vain, while the ranks waited for its pieces and then did without them.

| Option | Verdict |
| --- | --- |
| Keep a place until every run has been mended | Nobody knows every run: a survey opens them one by one, and earlier jobs have left some. A member that is gone for good would also block newcomers for ever |
| Count the fewest copies of any run, in place of the most | The same flaw, and the clock still ends the wait |
| Give the holder its place back | Its successor may by then have the only present copy of another run. The two would swap in turn |
| **A store needs no place to be read** | Chosen. Idle members' stores were already read through their nodes, with no fence, since nothing is changed |

A machine that waits for a place now serves its store, and its knock says whether it has pieces. If the ranks wait for holders, the member that hears it opens a round.
The roll call of that round lists it as a *guest*, and the next start reads it like an idle member. So it no longer matters when a place is given.
Guests are listed only for a start that lacks pieces. Otherwise all gossip would carry them, and a dead one would cost each start a timeout.

A guest with useless pieces costs one restart, and only of ranks that were waiting anyway. One that falls silent between that roll call and the read is as good as absent.
The old waits stay, as a preference: a member can be given ranks, and a guest cannot.

## Wiped disks that vote as if the job were new

Two known issues had this cause.

1. Replaced members come back wiped, and no successor reaches them. They start a job, take the archive over, and the live job ends with 66.
2. A job is stopped with 75. A later one is killed, and most disks are wiped. One that slept through it still shows the stop, so the nodes go on without absent members that have the later saves.

No rule of the nodes can help. In the first case they hold exactly what they would at a first start, and in the second exactly what they would had the later job never run.

| Option | Verdict |
| --- | --- |
| Demand `--new-run` for every start on empty disks | The former members have the same command, with that word in it |
| Delete the start from an archived stop | A requeued job on 1,000 machines nearly always lacks one, and would end with 70. Wiping the last disk would still pass over the saves |
| A lease in the archive, which the live job renews | A paused job looks dead, and it needs clocks |
| A random id for each founding vote | It needs a new field in the votes, and tells no more than the job's id does |
| **The archive's roster records the job** | Chosen. The harm comes only through the archive, which both jobs see |

The roster gains a digest of the list, the job's id, and how often places have changed hands. A start is refused, before it claims anything, if all of these hold:

- The archive's last start may have saves that the archive lacks. So it was killed, or still runs.
- It belongs to another command on the same list, and no store that this start can read remembers it.
- It knew of more successors than this start does, or the absent members, times the copies, are at least its machines.

Successors that joined after that start are not recorded. But its ranks then run on listed machines, which the second job must count as absent, so the other half of the last rule holds.
A new list is the operator's word that the old job is over, as it always was. So is `SBX_FORCE_START`. The messages name both.

A restart used to leave the archive's claim to its first copy. It now does so only if the roster there is the last start's, of this job, and has no more machines than this one. Otherwise a save could be confirmed that the archive knew nothing of.

With no archive, a shared output folder's mark already refuses a start that cannot read the last save. With neither, the two jobs share nothing, and the first call of a successor ends the second.

## What stays

If the killed job could not write to its archive at all, nothing is left that knows of it but the absent disks. The start then looks exactly like a sound one. It deletes nothing on them.

## A machine with written files

A start is refused if it lacks a machine on whose own disk the program has written. A model that tested this found that a pause of 6 s so ended a job, though the machine was back at once.
Under `sbx node` the ranks now wait for it as for a holder, for the whole `--wait`. That is what makes an idle member ask for its ranks.
That also covers a machine that was drained after two kills of rank 0. Two crashes are another case: the launcher moves rank 0 to a second live machine, whose folder lacks its files, and the job ended with 64 though nothing was absent.
Now the ranks wait there too, and the member that has lent the first seat asks for it back. The move then shows nothing about the crashes, and costs one restart.
