"""With --cpu, a benchmark reads CPU time. On one rank, a busy host hardly changes that."""

import sys
import time

BY_CPU = "--cpu" in sys.argv
clock = time.process_time if BY_CPU else time.perf_counter
