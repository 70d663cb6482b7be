"""Each scenario ends with a finished run, which harness/judge.py then holds to every promise."""
from tests.faults.scenarios import (batch, checks, clients, crashes, disks, holders, lab, links,
                                    many_losses, mixed, network, old_pieces, passes, pauses, reuse,
                                    sick, sick_disks, starts, surveys, verdicts)
from tests.faults.scenarios.registry import SCENARIOS

__all__ = ["SCENARIOS", "batch", "checks", "clients", "crashes", "disks", "holders", "lab",
           "links", "many_losses", "mixed", "network", "old_pieces", "passes", "pauses", "reuse",
           "sick", "sick_disks", "starts", "surveys", "verdicts"]
