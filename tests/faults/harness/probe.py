"""Steers probe.cpp, and follows its journal."""
import itertools
from pathlib import Path
from typing import NamedTuple

from bench.rig import BUILD
from tests.faults.checker.disks import Entry, parse_journal

LIBRARY = BUILD / "test-bin/libfault_probe.so"
ANY_MACHINE = "*"


def _event(name: str) -> str:
    return f'event *"event": "{name}"*'


# The moments at which a process can be held: just before a call, or just after an event.
SAVE_STAGES = {
    "begun": _event("checkpoint_begun"),
    "piece_write": "write stores/*.piece*",
    "piece_sync": "sync stores/*.piece*",
    "piece_rename": "rename stores/*/checkpoints/*.piece *",
    "folder_sync": "sync_folder stores/*",
    "pieces_durable": _event("pieces_durable"),
    "manifest_write": "write stores/*.manifest*",
    "manifest_sync": "sync stores/*.manifest*",
    "manifest_rename": "rename stores/*/checkpoints/*.manifest *",
    "mark": "rename outs/*/mark *",
    "saved": _event("checkpoint_saved"),
    "manifest_delete": "rename stores/*/drafts/*/*.manifest *",
    "piece_delete": "rename stores/*/drafts/*/*.piece *",
    "snapshot": "rename outs/*/state_*.npy *",
}
RESTORE_STAGES = {
    "survey": "read stores/*/roster rank",  # A node reads such files too, before there is any rank.
    "claim": f"rename stores/*/checkpoints/i??????-{'?' * 16} *",
    "gate_close": f"remove stores/*/drafts/i??????-{'?' * 16} *",
    "manifest_read": "read stores/*.manifest rank",
    "piece_read": "read stores/*.piece rank",
    "started": _event("run_started"),
    "repair_write": "write stores/*.piece*",
    "repair_rename": "rename stores/*/checkpoints/*.piece *",
    "manifest_rewrite": "rename stores/*/checkpoints/*.manifest *",
    "copies_restored": _event("copies_restored"),
    "roster": "rename stores/*/roster *",
    "restored": _event("restored"),
}
# A deleted file goes into its start's folder in drafts, then out of it, and is unlinked there.
GATE_STAGES = {
    "gate_exit": "rename stores/*.piece stores/*/drafts/*/*.piece",
    "unlink": "remove stores/*/drafts/*.piece *",
}
ARCHIVE_STAGES = {
    "archive_piece": "rename archive/checkpoints/*.piece *",
    "archive_manifest": "rename archive/checkpoints/*.manifest *",
    "archive_delete": "rename archive/drafts/*/*.piece *",
}
ENDING_STAGES = {
    "finished": _event("run_finished"),
    "traces": "rename outs/*/traces.npy *",
    "summary": "rename outs/*/summary.json outs/*/summary.json",
}
# An earlier file of --out goes into the staging folder, and from there into superseded/.
ASIDE_STAGES = {
    "summary_leaves": "rename outs/*/aside-summary.json *",
    "summary_aside": "rename outs/*/superseded/summary.json *",
    "state_leaves": "rename outs/*/aside-state_*.npy outs/*",
    "state_aside": "rename outs/*/superseded/state_*.npy *",
}
# strings.c marks these.
CLIENT_STAGES = {name: f"remove outs/*/{name} *"
                 for name in ("before_mpi", "before_run", "late_step", "after_run")}
STAGES = {"first_claim": "rename stores/*/checkpoints *"} | ASIDE_STAGES | CLIENT_STAGES
STAGES |= SAVE_STAGES | RESTORE_STAGES | GATE_STAGES | ARCHIVE_STAGES | ENDING_STAGES


class Rule(NamedTuple):
    number: int
    errno: int  # 0 holds the call
    delay_s: int  # if not 0, for no longer than this
    step: int
    machine: str
    pattern: str


class Probe:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.journal = root / "journal"
        self.journal.touch()
        self.hits: dict[int, tuple[str, int]] = {}  # by rule: the first machine, and its step
        self._numbers = itertools.count()
        self._rules: dict[str, Rule] = {}
        self._read_bytes = 0

    def environment(self) -> dict[str, str]:
        return {"SBX_FAULTS": str(self.root), "LD_PRELOAD": str(LIBRARY),
                "ASAN_OPTIONS": "verify_asan_link_order=0:detect_leaks=0"}

    def set(self, name: str, pattern: str, machine: str = ANY_MACHINE, step: int = 0,
            errno: int = 0, delay_s: int = 0) -> int:
        """Replaces the rule of this name, at one stroke. Returns its number."""
        self._rules[name] = Rule(next(self._numbers), errno, delay_s, step, machine, pattern)
        self._publish()
        return self._rules[name].number

    def drop(self, name: str) -> None:
        self._rules.pop(name, None)
        self._publish()

    def was_hit(self, number: int) -> bool:
        with open(self.journal, "rb") as journal:
            journal.seek(self._read_bytes)
            news = journal.read().rpartition(b"\n")[0]
        self._read_bytes += len(news)
        for entry in parse_journal(news.decode(errors="replace").splitlines()):
            if entry.operation in ("held", "refused"):
                rule, step = map(int, entry.detail.split())
                self.hits.setdefault(rule, (entry.machine, step))
        return number in self.hits

    def record(self, operation: str, path: Path, detail: str = "") -> None:
        """Tells the checker what the harness did to a file."""
        entry = Entry("harness", operation, str(path.relative_to(self.root / "disks")), detail)
        with open(self.journal, "a") as journal:
            journal.write("\t".join(entry) + "\n")

    def _publish(self) -> None:
        draft = self.root / "rules.draft"
        draft.write_text("".join(" ".join(map(str, rule)) + "\n" for rule in self._rules.values()))
        draft.replace(self.root / "rules")
