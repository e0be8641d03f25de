"""Indexes a run's records, and replays its blocks on the model."""

from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass

from .model import Rejection, Store, Transaction
from .network import parse_time
from .records import END_OF_BLOCK, Json, Position, Record, get_position, group_records

# The flags with which a transaction takes its reference; see validity.md.
OUTCOMES_BY_FLAG = {
    "VALID": "committed",
    "REJECTED": "rejected",
    "DELTA_OUT_OF_BOUNDS": "rejected",
    "DELTA_NOT_INTEGER": "rejected",
    "REFERENCE_CANCELLED": "cancelled",
}


@dataclass
class Entry:
    """One ordered transaction."""

    position: Position
    flag: str
    content: Json
    writes: list[Record]  # The requests under its reference.
    effects: Transaction | None = None  # If it is valid, and the model accepts it.
    rejection: Rejection | None = None  # If it is valid, but the model rejects it.

    @property
    def member(self) -> str:
        return str(self.content.get("organization"))

    @property
    def key(self) -> str:
        return str(self.content.get("reference", ""))

    @property
    def operations(self) -> list[Json]:
        """The operations as the client sent them, so with all amounts."""
        return list(self.writes[0].arguments["operations"]) if self.writes else []

    def __str__(self) -> str:
        return f"{self.flag} at {self.position}, key {self.key} of {self.member}: {self.operations}"


class HeightIndex:
    """Finds the record with the greatest height among those that ended before a time."""

    def __init__(self, records: Iterable[Record]) -> None:
        self.records = sorted(records, key=lambda record: record.end)
        self.maxima: list[Record] = []
        for record in self.records:
            self.maxima.append(max([*self.maxima[-1:], record], key=lambda other: other.height))

    def find_highest(self, time_s: float) -> Record | None:
        count = bisect_left(self.records, time_s, key=lambda record: record.end)
        return self.maxima[count - 1] if count else None


class Ledger:
    def __init__(self, records: list[Record]) -> None:
        self.records_by_kind = group_records(records, lambda record: record.kind)
        self.writes_by_key = group_records(self.list_records("write"), lambda write: write.key)
        # The last read of each block counts, since it follows all faults.
        self.blocks = {block.height: block.body for block in self.list_successes("block")}
        self.activation = self.list_records("activation")[0]
        self.first_update_height = min(
            (height for height, block in self.blocks.items() if block["configuration"]), default=0
        )
        self.store = Store()
        self.entries: list[Entry] = []
        self.holders: dict[str, Entry] = {}  # By key. The workload's keys are globally unique.
        for _, block in sorted(self.blocks.items()):
            for transaction in block["transactions"]:
                self.replay_transaction(transaction)
        self.entries_by_position = {entry.position: entry for entry in self.entries}
        self.valid_entries = [entry for entry in self.entries if entry.flag == "VALID"]
        self.observations = HeightIndex(
            self.list_successes("write", "query", "report", "event", "block")
        )

    def replay_transaction(self, transaction: Json) -> None:
        content = transaction.get("content", {})
        writes = self.writes_by_key.get(content.get("reference", ""), [])
        entry = Entry(get_position(transaction), transaction["flag"], content, writes)
        self.entries.append(entry)
        if entry.flag in OUTCOMES_BY_FLAG:
            self.holders.setdefault(entry.key, entry)
        if entry.flag == "VALID" and writes:
            effects = self.get_state(*entry.position)
            try:
                effects.run_operations(entry.member, entry.operations)
                effects.commit_changes()
                entry.effects = effects
            except Rejection as rejection:
                entry.rejection = rejection

    def get_state(self, height: int, index: int = END_OF_BLOCK) -> Transaction:
        time_s = parse_time(self.blocks[height]["time"]) if height in self.blocks else 0
        return Transaction(self.store, (height, index), time_s, height > self.activation.height)

    def list_records(self, *kinds: str) -> list[Record]:
        return [record for kind in kinds for record in self.records_by_kind.get(kind, [])]

    def list_successes(self, *kinds: str) -> list[Record]:
        return [record for record in self.list_records(*kinds) if record.status == 200]

    def is_observed(self, height: int, time_s: float) -> bool:
        """Returns whether any client had seen `height` before `time_s`."""
        observation = self.observations.find_highest(time_s)
        return observation is not None and observation.height >= height
