# A SEG-Y section from the east was mirrored

Scripts: `segy_model_from_the_east_is_mirrored`, found by a model that tested the operator's work.

**How it showed.** A section with no line numbers, whose x fell from trace to trace, ran the wrong way round.

**Cause.** Only the distances between its coordinates were used.

**Fix.** With no line numbers, an axis is turned round if its coordinate falls. The first version did that only if it fell faster than the other one (`segy_section_from_the_north_is_mirrored`, found by a model that tested it).

**Test.** `test_a_section_with_no_numbers_goes_by_its_coordinates`.
