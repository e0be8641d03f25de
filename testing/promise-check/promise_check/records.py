"""The record of one request, command or fault, and the file that holds a run's records."""

import json
import lzma
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

Json = dict[str, Any]
Position = tuple[int, int]  # A block's height, and an index in it.
Key = TypeVar("Key")

END_OF_BLOCK = 65535
NO_RESPONSE = 0
CONNECTION_REFUSED = -1


@dataclass
class Record:
    kind: str
    start: float  # Seconds of time.monotonic(), as is `end`.
    end: float = 0
    name: str = ""  # The query, report, fault or message type.
    arguments: Json = field(default_factory=dict)
    body: Json = field(default_factory=dict)
    status: int = NO_RESPONSE  # The HTTP status, or a command's exit code.
    node: str = ""
    identity: str = "admin"
    pid: int = 0  # The process of `node`; 0 if it restarted during the request.
    key: str = ""  # The Idempotency-Key.
    min_height: int = 0
    session: str = ""  # Groups the pages of one report, or the messages of one event consumer.

    @property
    def member(self) -> str:
        return self.node.split("-")[0]

    @property
    def height(self) -> int:
        """The reported height, or -1 if the response has none."""
        return -1 if self.body.get("height") is None else int(self.body["height"])

    @property
    def is_definite_failure(self) -> bool:
        return self.status in (CONNECTION_REFUSED, 503) or 400 <= self.status < 500

    @property
    def outcome(self) -> str | None:
        """`committed`, `rejected` or `cancelled` if this is a settled answer about `key`."""
        if self.kind in ("cancel", "decline"):
            return self.body.get("outcome")
        if self.status == 200:
            return "committed"
        return self.body["code"] if self.body.get("settled") else None


def get_position(body: Json) -> Position:
    return int(body["height"]), int(body["index"])


def group_records(
    records: Iterable[Record], get_key: Callable[[Record], Key]
) -> dict[Key, list[Record]]:
    groups = defaultdict(list)
    for record in records:
        groups[get_key(record)].append(record)
    return groups


def save_records(records: list[Record], path: Path) -> None:
    with lzma.open(path, "wt", preset=1) as file:
        file.writelines(json.dumps(vars(record)) + "\n" for record in records)


def load_records(path: Path) -> list[Record]:
    with lzma.open(path, "rt") as file:
        return [Record(**json.loads(line)) for line in file]
