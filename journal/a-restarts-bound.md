# a-restarts-bound
