# A rounded image got a term twice

A model that tested 0.4 found it.

**How it showed.** A loop on `end_step` added to an image with a bound of its own before the turn's first `step`. After a stop the same command exited with 0, and the image was 802 where 780 is right. With no bound the resume is refused.

**Cause.** [That refusal](step_within_a_partners_step.md) compares digests, and leaves rounded arrays out. At first it took them in, and then refused a sound loop that works a rounded field out again after its restore (`derived_field_refuses_turns`). Commit e1b2e440 has the wrong answer with or without a bound.

**Fix.** [A seal](../whole-bodies.md) is taken after the restore, so rounding does not matter. The sound loop is refused too, and must work its field out after the turn's first `step`.
The test is `Bodies.TheSealOfAResumeCoversAPartnersRoundedImage`.

**Not tried:** to refuse a change that is larger than the array's bound. That needs a copy of the array or a sketch of it, and a limit that allows for the rounding of what the field is derived from.
