# A spectrum in a store of 0.3 came back shuffled on as many machines

A model left this as a lead of [spectrum-known-by-its-values.md](spectrum-known-by-its-values.md), and another reproduced it with 0.3 itself. Four ranks on two machines, placed 0 0 1 1 and then 0 1 0 1, ended with code 0 and a wrong spectrum.

**Cause.** Such a store lists no layouts, and only the number of machines was compared. The layout depends on which ranks share one.

**Fix.** A piece's first holder is its rank's own machine, so the manifest shows which ranks shared one. That is compared, whatever the machines' names.

**Test.** `SpectrumAsABox.IsRefusedOnOtherMachinesIfTheStoreListsNoLayout`. **Cost.** If a disk had failed in that save, its ranks seem to have moved, and a plain spectrum is refused.
