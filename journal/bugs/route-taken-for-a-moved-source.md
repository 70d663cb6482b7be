# A change of route was taken for a moved source

Script: `soil_by_edges_refused`. A model that tested 0.4 found it.

**How it showed.** A sound float32 run by `edges`, with a force in soft soil, could not be resumed without a fingerprint.

**Cause.** Each save fires the sources again, and held each array to 1e-5 of its own size. The pressure was 3e-3 of the velocity in the energy's units, and differed by 3e-5 of itself: 1e-7 of the velocity, as two routes do.

**Fix.** Each array may also differ by 1e-6 of the loudest, in those units. All sources used to fire with an amplitude of 1, so that one in small units was hidden. Each now fires on its own scale.

**Tests.** `Witness.TakesNoRoundOffOfALoudArrayInAQuietOneForAnEdit`, `Witness.ShowsThatASourceInSmallUnitsHasMovedBeforeASave`. It costs nothing.
