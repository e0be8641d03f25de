"""No transaction exceeds its identity's limits, and an approval takes a second identity."""

from collections.abc import Iterator

from ..ledger import Entry, Ledger
from ..model import NO_LIMITS, Limits
from ..network import parse_cents
from ..records import Json, Position, Record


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


def list_approvals(ledger: Ledger, entry: Entry) -> list[Record]:
    return [
        approval
        for approval in ledger.list_records("approve")
        if (approval.key, approval.identity) == (entry.key, entry.content["identity"])
    ]


def find_request(ledger: Ledger, entry: Entry) -> Entry | None:
    """Returns the last transaction before `entry` that stored the request which it approves."""
    keys = tuple(f"/{approval.name}" for approval in list_approvals(ledger, entry))
    for request in reversed(ledger.valid_entries):
        if request.position < entry.position and request.content["function"] == "request_approval":
            if any(change["key"].endswith(keys) for change in request.content["changes"]):
                return request
    return None


def list_voiding_enrollments(ledger: Ledger, entry: Entry) -> list[Entry]:
    """Returns the requester's enrollments between its request and the approval `entry`."""
    request = find_request(ledger, entry)
    return [
        ledger.entries_by_position[position]
        for position, _ in ledger.store.versions["limits"][entry.member, entry.writes[0].identity]
        if request and request.position < position < entry.position
    ]


def check_approvals(ledger: Ledger) -> Iterator[str]:
    """The approver sent an approval of a stored request, whose requester has not changed since."""
    for entry in list_approved_entries(ledger):
        if not (request := find_request(ledger, entry)):
            yield f"{entry.content['identity']} approved no stored request: {entry}"
            continue
        limits = get_limits(ledger, entry.member, entry.writes[0].identity, request.position)
        if not is_permitted(limits, entry.operations):
            yield f"the request exceeds {limits}: {entry}"
        for enrollment in list_voiding_enrollments(ledger, entry):
            yield f"approved after {enrollment}: {entry}"


def list_token_uses(ledger: Ledger) -> list[tuple[Entry, Entry]]:
    """Returns the settling transaction of each use of a revoked token, and that revocation."""
    return [
        (ledger.holders[use.key], revocation)
        for use in ledger.list_records("token_use")
        if use.key in ledger.holders
        and (revocation := ledger.holders.get(f"revoked-token:{use.name}"))
    ]


def check_revocations(ledger: Ledger) -> Iterator[str]:
    """No transaction of a token takes effect after that token's revocation."""
    for entry, revocation in list_token_uses(ledger):
        if entry.position > revocation.position:
            yield f"settled after {revocation}: {entry}"
