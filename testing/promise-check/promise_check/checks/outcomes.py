"""What a client is told about its operation agrees with the ledger."""

from collections.abc import Iterator

from ..ledger import OUTCOMES_BY_FLAG, Entry, Ledger
from ..model import Rejection
from ..records import Record, get_position


def list_possible_causes(ledger: Ledger, entry: Entry) -> list[Record]:
    approvals = [
        record
        for record in ledger.list_records("approve")
        if entry.content["identity"] == record.identity and record.key == entry.key
    ]
    return [
        request
        for request in entry.writes + approvals
        if not request.is_definite_failure and not request.body.get("replayed")
    ]


def check_durability(ledger: Ledger) -> Iterator[str]:
    for commit in ledger.list_successes("write", "approve", "reference"):
        entry = ledger.entries_by_position.get(get_position(commit.body))
        actual = entry and (entry.flag, entry.key, entry.content.get("transaction_id"))
        if actual != ("VALID", commit.key, commit.body["transaction_id"]):
            yield f"{commit} is confirmed, but its position holds {entry}"


def check_outcomes(ledger: Ledger) -> Iterator[str]:
    """Every settled answer describes the reference's holder, and a look-up finds the holder."""
    for record in ledger.list_records("write", "approve", "reference", "cancel", "decline"):
        holder = ledger.holders.get(record.key)
        if record.outcome and record.outcome != (holder and OUTCOMES_BY_FLAG[holder.flag]):
            yield f"{record} contradicts the holder {holder}"
        if record.kind == "reference" and record.status == 404:
            if holder and holder.position[0] <= record.height:
                yield f"{record} denies the holder {holder}"


def check_definite_failures(ledger: Ledger) -> Iterator[str]:
    """A refused or failed call applies nothing, and nothing is applied that no client requested."""
    for entry in ledger.valid_entries:
        if entry.content["contract"] != "identity" and not list_possible_causes(ledger, entry):
            yield f"no request can have caused {entry}: {entry.writes}"


def check_rejections(ledger: Ledger) -> Iterator[str]:
    """A rejection's reason holds in the state after its block."""
    for entry in ledger.holders.values():
        if OUTCOMES_BY_FLAG[entry.flag] == "rejected" and entry.writes:
            state = ledger.get_state(entry.position[0])
            try:
                state.run_operations(entry.member, entry.operations)
            except Rejection:
                continue
            if not state.is_rejection_allowed:
                yield f"the model accepts {entry}: {entry.writes[-1].body}"


def check_real_time_order(ledger: Ledger) -> Iterator[str]:
    """No transaction is in a block that a client had seen before its first request."""
    for entry in ledger.valid_entries:
        if entry.writes:
            start = min(write.start for write in entry.writes)
            if ledger.is_observed(entry.position[0], start):
                yield f"{entry} precedes {ledger.observations.find_highest(start)}"
