"""No transaction exceeds its identity's limits, and an approval takes a second identity."""

from collections.abc import Iterator

from ..ledger import Entry, Ledger
from ..model import NO_LIMITS, Limits
from ..network import parse_cents
from ..records import Json, Position


def get_limits(ledger: Ledger, member: str, identity: str, position: Position) -> Limits:
    return ledger.store.get_value("limits", (member, identity), position) or NO_LIMITS


def sum_amounts(operations: list[Json]) -> int:
    """Limited identities call only functions whose amount is the argument `amount`."""
    return sum(parse_cents(operation["arguments"].get("amount", "0")) for operation in operations)


def is_permitted(limits: Limits, operations: list[Json]) -> bool:
    return sum_amounts(operations) <= limits.amount_limit and all(
        limits.functions is None or operation["function"] in limits.functions
        for operation in operations
    )


def list_approved_entries(ledger: Ledger) -> list[Entry]:
    return [
        entry
        for entry in ledger.valid_entries
        if entry.writes and entry.content["identity"] != entry.writes[0].identity
    ]


def check_limits(ledger: Ledger) -> Iterator[str]:
    for entry in (entry for entry in ledger.valid_entries if entry.writes):
        identity = entry.content["identity"]
        limits = get_limits(ledger, entry.member, identity, entry.position)
        if not is_permitted(limits, entry.operations):
            yield f"{identity} exceeds {limits}: {entry}"
        is_alone = identity == entry.writes[0].identity
        if is_alone and sum_amounts(entry.operations) > limits.approval_above:
            yield f"{identity} needs an approval under {limits}: {entry}"


def check_approvals(ledger: Ledger) -> Iterator[str]:
    """The approver sent an approval, of a request from after the requester's last enrollment."""
    requests = [
        (change["key"].split("/")[-1], entry.position)
        for entry in ledger.valid_entries
        if entry.content["function"] == "request_approval"
        for change in entry.content["changes"]
    ]
    for entry in list_approved_entries(ledger):
        approval_ids = {
            approval.name
            for approval in ledger.list_records("approve")
            if (approval.key, approval.identity) == (entry.key, entry.content["identity"])
        }
        limits = get_limits(ledger, entry.member, entry.writes[0].identity, entry.position)
        if not any(
            approval_id in approval_ids and limits.enrollment < position < entry.position
            for approval_id, position in requests
        ):
            yield f"{entry.content['identity']} approved no pending request: {entry}"
        elif not is_permitted(limits, entry.operations):
            yield f"the request exceeds {limits}: {entry}"
