# Two kinds of message crossed machines with no checksum

A model that tested 0.3 damaged single packets with nftables. In `fft_mean_damaged` the run ended with code 0, 33 times over its tolerance.
In `parcel_damaged_hangs` it waited for ever.

**Cause.** Only frames had checksums. A lossy operator sums its result's excess over the ranks and takes that off every node, and `comm::Sum` sent it bare.
A letter's address in a parcel lay outside its frame. A wrong receiver or chunk fails the frame's checksum, but a lost "last" flag fails nothing.

**Fix.** Each message of a sum ends with a checksum, seeded by the sum's number. Each address has one of 4 bytes. Damage halts the run with 70, as for a frame.

**Tests.** `Sum.HaltsOnADamagedMessage` and `Parcel.RefusesAnyFlippedBitOfAnAddress`. **Cost.** 8 bytes a message of a sum, and 4 a letter.

**Reductions.** MPI's own carried the energy, the ledger's charges and the votes on saving. No script showed harm, but none could be ruled out.
`comm/sealed.cpp` now reduces cells of 56 bytes and a checksum, by operations of our own. A damaged operand leaves a damaged result, so every rank that it reaches halts with 70.
`Reduction.ThatIsDamagedOnOneRankThrowsOnAll` shows that. It costs 14% more bytes, at least 64 a reduction, and any offload of reductions to the network.
sbx-wave's snapshots and broadcasts have a checksum too. Its own sums, such as those of `energy.csv`, have none.
