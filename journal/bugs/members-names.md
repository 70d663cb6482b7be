# A member's new address, and a slow name server

**Found by** a model tester. A member that came back with a new address never rejoined (`member_with_a_new_address_never_rejoins`). With lookups of 5 s, no start succeeded (`dead_name_server_stops_every_start`).

**Causes.** A refused connection kept the old address for ever. An answer was dropped if its link had timed out, and each retry queued another lookup.

**Fix.** One record for each name: its last address, and whether it is being asked for. Links dial the last address at once. Any failure asks again, at most once in a timeout, and every answer is kept.
All lookups still share one thread, so a first start with many slow ones takes their sum.

**Tests.** `Names.*`.
