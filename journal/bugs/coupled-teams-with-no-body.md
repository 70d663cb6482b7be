# Coupled teams with no body resumed at different steps

A stored run on a part of the ranks needed `join_job` only if it had a body. But a step can talk to another team as well as a body can, and no test step shows that. After a kill, two such teams resumed from their own last saves, and hung.

The exemption is deleted. Teams that are coupled protect all their fields in one run.

Tests: `Independence.SoDoesARunWithNoBody`, and `test_teams_with_no_body_must_say_that_they_are_independent` in Python.
