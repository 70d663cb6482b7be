# A holder that was cut off when it asked never asked again

A model that tested 0.3 found it. Script: `healed_holder_never_asks_again`.

**How it showed.** One machine was lost and one link was down for 22 s. The link healed during the wait for the holder, which
stayed idle, and step 300 was passed over.

**Cause.** A holder that had answered the roll call of a widened view took itself for passed over, whyever it had been left out.

**Fix.** A holder works out whether asking would seat it, with its links as they are now, and asks whenever it would, at most
eight times in a row.

**Test.** `Seats.AHolderAsksAgainOnceItsLinksHaveHealed`, and the schedule `holders`.

The script already passed before this fix, since an asker had come to win a tie over one cut link. A holder with two cut links
still lost, so the test cuts two.
