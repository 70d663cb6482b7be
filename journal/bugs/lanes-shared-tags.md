# Plans shared tags with sums

**Found by** a model tester: `late_plans_share_tags_with_sums`. After 259 plans, an exchange under way was taken for part of a reduction, which failed or damaged the heap.

**Cause.** 0.7 gave each communicator 512 tags, and lent the rest to others. The plans' 4,095 lanes still counted from 8.

**Fix.** A communicator that owns its duplicate has 4,096 spare tags, which the lanes use. Every tag is asserted to be in its communicator's range. A duplicate now has room for 55 borrowers, where it had 63.

**Test.** `Lanes.ShareNoTagWithACollectiveOrABorrower`.
