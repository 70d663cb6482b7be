# where-round-off-is-loud
