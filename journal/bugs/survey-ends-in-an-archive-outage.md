# Twenty seconds without the archive ended a survey

Script: `survey_ends_in_an_archive_outage`. Found by a model that tested 0.5 (stress).

**How it showed.** The archive's server was away as a shot began. Five starts failed within seconds, and the job gave 70.

**Cause.** A run with no checkpoint on its machines may have one in the archive, so it rightly does not start from step 0. But it did not wait.

**Fix.** If the archive's disk fails or hangs, such a start looks again each second, for three times `SBX_HOLDER_WAIT_S`, which makes 60 s. A launcher's retries each wait again. A path that is wrong or forbidden is still refused at once.
At first only a new run waited. A model that tested this (outages) ended a resumed one on wiped machines (`outage_still_ends_a_resumed_job`), so now any start waits that would end with 70 while its archive is away.
To go on from a list of the archives, made at the job's start, was not built: another job may have filled one since.

**Test.** `Outage.ANewRunWaitsForAnArchiveThatMayHoldItsCheckpoint`.

**Cost.** A new run whose archive stays dead ends after 60 s, and not at once.
