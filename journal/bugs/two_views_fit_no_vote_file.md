# Two views of 32,768 members did not fit the vote file

A model read this in the code of 0.4. A unit test showed it.

**Cause.** Two views have eight sets of members, of up to 4 KiB each, and a half of the file has 32 KiB. A node could then sync no vote.

**Fix.** Such a record goes into one of two places of 64 KiB after the halves. The file's format is now 5.

**Test.** `VoteFile.HoldsTwoViewsOfTheMostMembers`.

**Cost.** Those places are not allocated ahead, so a node with a full disk cannot write such a record.
