# Checks that go on where they were
