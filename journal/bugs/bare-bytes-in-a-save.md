# A save and a restore sent bytes between machines with no checksum

A model that tested 0.3 damaged one packet with nftables (`spectrum_damaged_in_save`). The checkpoint counted as saved, and the resumed run ended with code 0, 98,500 times over its tolerance.

**Cause.** A spectrum is moved into boxes before its piece gets a checksum, and back after that has been checked. `keep` and `recall` go the same way.
The same mistake was in two more places. The protocol's control messages carry boxes, measured errors and the pieces' checksums themselves. And a broadcast gives the ranks the restored step, the ledger and the
indexes of series. Pieces were sound: their checksum is checked before they are decoded, on any number of ranks.

**Fix.** All three have a checksum, and damage halts the run with 70. Bulk messages have none of their own, since a damaged piece is better fetched from its other holder.

**Tests.** `Spectrum.ThatIsDamagedOnItsWayToAStoreOrBackHaltsTheRun`, `Transport.DeliversNoControlMessageThatWasDamaged` and `Broadcast.ThatIsDamagedThrows`.

**Cost.** 8 bytes for each message, and a reduction for each move of a spectrum.

**The client's floating-point mode.** A lead said that checkpoints may be coded in it. They were: once a step had run, sbx stayed in the client's mode until `step` returned. With upward rounding,
`Restart.DoesNotDependOnTheClientsArithmetic` met "damaged field stream: its coded values end early". The fix for `rounding_mode_in_a_step` mends that, and this test holds it.
