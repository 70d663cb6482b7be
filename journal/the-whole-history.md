# the-whole-history
