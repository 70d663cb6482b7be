# One loop, and one open run
