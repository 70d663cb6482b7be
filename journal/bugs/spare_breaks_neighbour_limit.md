# After a spare had stepped in, three neighbours of ten took both checkpoints

A model that tested under load found it. Script: `spare_breaks_neighbour_limit`.

**How it showed.** A spare replaced machine 4. Five saves later the last three members of the list died together, and the job exited with 64.

**Cause.** The ring of partners went by ranks. A spare takes the lost machine's ranks, so half a ring away it met its own neighbours in the list.

**Fix.** A node gives its ranks its place in the list, and the ring goes by that. Seating the spare last would also do, but would move the other ranks off their stores.

**Test.** `Placement.ASpareIsNoPartnerOfItsNeighboursInTheList`.

**Cost.** Some machines change partners when a spare steps in, so the next save may make more third copies. That was not measured.
