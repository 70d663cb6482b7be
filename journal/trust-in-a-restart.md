# What a launcher's restart vouches for

**The problem.** 0.7 took the same command for the same problem. But a job lasts for days, and its files can be edited meanwhile. A restart then mixed two programs, or two lists of earlier runs, and gave 0.
A reader also knew too little of what it had read: a dropped run counted for less if it had been read, and a kept array could change with no step.

**The rule.** A restart stands in for the user's word only while nothing has been edited. After an edit it is judged as a start by hand.

## The program

The record has the distinct builds of the ranks, and the machines that had them. One comparison, in `Whereabouts::arrive`, withdraws all of a restart's credentials.

| Option | Outcome |
| --- | --- |
| Compare the digest of all builds, as a start by hand does | It refuses a spare with a build of its own, and a module that only one start imports |
| Compare only runs that have sums | It misses a step that is not linear and has no declared inputs, which also passed on the restart's word |
| Let each node note its build in a file | A rebooted machine and the hosts of `sbx supervise` have no such file |
| **Only the machines that wrote the store can show an edit, unless none is left** | Chosen |

`SBX_FINGERPRINT` is older than an edit in its job, so it does not cover one. A fingerprint in the options comes from the new program, and does.

In Python, a rank with another digest compares the modules one by one, without comments and docstrings. One that only one start has counts if its file has come or gone since.
My first version hashed the text, and ignored such modules. A tester broke both: a generated module has the time in a comment, and an optional module of settings may appear.

## The earlier runs

`Upstream::find_edits` compares the lists without what a restart works out again. `decide` gets both comparisons as facts, and its two kinds of restart are now one.

| In a restart | Choice | Why |
| --- | --- | --- |
| A saved run has other steps, is new, or has other values in an array that was read | Refused | The stored steps are worth more than a guess at what the user meant |
| The same problem and steps come in a new store | Goes on | It is a scratch run. One number of its outline and its inputs tells |
| Some unread runs are left out, and others are not | An unfinished run starts over | A dropped shot and a skipped one make the same calls, and a new pass is right for both |
| All unread runs are left out | The same, but it goes on if one was as long as this run | The survey then skips finished shots. I first started over here too, which cost each shot its steps up to the first failure |
| The earlier runs and this finished one all have more steps | Goes on, unless the job had moved on to a new run | A program that grows by windows restarts so |
| Shots with checkpoints off have other steps in all | Fewer: starts over. More: refused | They have no store to be known by |

Teams that deal their shots anew, and pools of threads, keep their freedom.

## Kept arrays

An array that is kept after its run's last step gets 16 sums, in a kept field of that run. A reader lists the sums of what it read.

| Option | Outcome |
| --- | --- |
| The id of the stored set | Every start keeps the array again, so it changes with the same values |
| A count of changes | A user who puts the old gain back is still refused |
| An exact digest | It refuses another CPU's last digit |
| Sums that only the keeping process knows | Built first. A second program that only recalls had none, and was refused after each run of the first |
| **Sums in the store, and those of the array that the first late keep replaces** | Chosen. The latter also serve readers of 0.6 and 0.7 |

Round-off in more than a few values moves most of the sums. So one may differ by 2e-6 of the largest value, and 16 times the median of all changes. A single changed value then shows at any size.

A reader with results is refused if it lacks a run that it read, beside another that it read in the same way: by frames, or by arrays. To refuse every absent run would put `keep` in each migration that skips its forward run. To compare the arrays' names missed shots that each have their own.

## Cost

- No collective and no test step in a restart. One gather has 24 bytes a rank in place of 8, and the local signature takes one sum in place of three.
- A record has 5 bytes for each machine, and about 160 for each late array that was read.
- A late `keep` makes three more passes over the array and four small collectives. It stores one small field if the sums have changed, and reads the old array once if that had none.
- A finished run with such arrays recalls that field when it is opened.

## What is left

- A scratch run with a random problem and a store now ends any restart of a later sum. In 0.7 it did so only after that sum's end.
- A run that saves nothing may change its problem in a job, if it keeps its steps. So may a saved one in a new folder, by under 1e-3 of its outline, if it declares no inputs.
- A restart that drops every unread run, of which one was as long as the reader, is taken for such a survey.
- A module that is imported after sbx, and edited before the first run is made, is read as edited.
- An independent reader that lacks all the runs that it read keeps its result.
- The review's change A is done only for the restart's own kinds. `why_stale`, `doubt_` and `retake` remain.
