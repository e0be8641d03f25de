"""The network refuses work while it must, recovers unattended, and passes its own audit."""

from collections import Counter
from collections.abc import Iterator

from ..ledger import OUTCOMES_BY_FLAG, Ledger
from .limits import list_approved_entries, list_token_uses

REQUEST_KINDS = ("write", "approve", "decline", "cancel", "reference", "query", "report", "block")
REQUIRED_COUNTS = (
    "valid settle_trade",
    "valid open_loan",
    "valid repay_loan",
    "valid dispute_loan",
    "valid atomic transaction",
    "valid approval",
    "rejected atomic transaction",
    "rejected withdraw_cash",
    "write 403",
    "flag IDENTITY_CHANGED",
    "report at a height",
    "markers in readers' files",
)


def check_outages(ledger: Ledger) -> Iterator[str]:
    """Nothing is both requested and committed while the quorum or a required endorser is missing."""
    outages = [fault for fault in ledger.list_records("fault") if fault.arguments["outage"]]
    for entry in ledger.valid_entries:
        if not entry.effects:
            continue
        required = {"quorum", entry.member}
        for posting in entry.effects.postings:
            required |= {posting.account.bank, posting.account.owner}
        start = min(write.start for write in entry.writes)
        for fault in outages:
            if fault.arguments["outage"] in required and fault.start < start:
                if ledger.is_observed(entry.position[0], fault.end):
                    yield f"{entry} committed during {fault}"


def check_availability(ledger: Ledger) -> Iterator[str]:
    """No process exits by itself, and every wait for a recovery ends within its timeout."""
    return (record.name for record in ledger.list_records("unavailable"))


def check_error_codes(ledger: Ledger) -> Iterator[str]:
    """The workload's requests are well formed, so none is invalid or an internal error."""
    for record in ledger.list_records(*REQUEST_KINDS):
        # A cursor works only at peers of its release.
        is_foreign_cursor = "cursor" in record.arguments and record.start < ledger.activation.end
        if record.status in (400, 401, 500, 502) and not is_foreign_cursor:
            yield str(record)
        elif record.body.get("code") in ("forbidden", "idempotency_key_reused"):
            yield str(record)


def check_activation(ledger: Ledger) -> Iterator[str]:
    """Amounts are plaintext before the activation, and no client falls back to that afterwards."""
    for entry in ledger.valid_entries:
        if entry.effects and any(entry.effects.secret_arguments):
            operations = entry.content.get("operations", [entry.content])
            for operation, amounts in zip(operations, entry.effects.secret_arguments):
                expected = set(amounts) if entry.effects.is_activated else set()
                if set(operation.get("secret_arguments", [])) != expected:
                    yield f"expected the secret arguments {expected}: {entry}"


def check_audit(ledger: Ledger) -> Iterator[str]:
    """The audit verifies the endorsements and policies, which no gateway shows."""
    return (str(record.body) for record in ledger.list_records("audit") if record.status)


def count_cases(ledger: Ledger) -> Counter[str]:
    counts = Counter(f"flag {entry.flag}" for entry in ledger.entries)
    counts.update(f"{item.kind} {item.status}" for item in ledger.list_records(*REQUEST_KINDS))
    counts.update(f"fault {fault.name}" for fault in ledger.list_records("fault"))
    for entry in ledger.holders.values():
        if entry.writes and entry.flag != "REFERENCE_CANCELLED":
            is_atomic = len(entry.operations) > 1
            name = "atomic transaction" if is_atomic else entry.operations[0]["function"]
            outcome = "valid" if entry.flag == "VALID" else OUTCOMES_BY_FLAG[entry.flag]
            counts[f"{outcome} {name}"] += 1
    counts["valid approval"] = len(list_approved_entries(ledger))
    counts["use of a token before its revocation"] = len(list_token_uses(ledger))
    counts["valid before the activation"] = sum(
        entry.position[0] <= ledger.activation.height for entry in ledger.valid_entries
    )
    counts["events"] = len(ledger.list_records("event"))
    counts["report at a height"] = sum(
        "height" in page.arguments for page in ledger.list_successes("report")
    )
    counts["markers in readers' files"] = len(
        {cents for scan in ledger.list_records("file") for cents in scan.arguments["markers"]}
    )
    counts["samples with a collector at work"] = sum(
        record.arguments["collected_count"] > 0 for record in ledger.list_records("metrics")
    )
    return counts


def check_coverage(ledger: Ledger) -> Iterator[str]:
    """A run that lacks one of these cases would pass a check without having tested it."""
    counts = count_cases(ledger)
    return (f"the run has no {name}" for name in REQUIRED_COUNTS if not counts[name])
