"""All members have the same blocks, and their valid transactions follow the model."""

from collections.abc import Iterator

from ..ledger import OUTCOMES_BY_FLAG, Ledger
from ..records import Json, get_position
from ..views import compare_transaction, get_viewer


def summarize_block(block: Json) -> list[object]:
    """Returns the parts of a block that do not depend on its reader."""
    transactions = [
        (transaction["flag"], transaction.get("content", {}).get("transaction_id"))
        for transaction in block["transactions"]
    ]
    return [block["hash"], block["commit_hash"], block["time"], transactions]


def check_agreement(ledger: Ledger) -> Iterator[str]:
    for read in ledger.list_successes("block"):
        expected, actual = map(summarize_block, (ledger.blocks[read.height], read.body))
        if actual != expected:
            yield f"block {read.height} was {actual} at {read.node}, and finally {expected}"
    for status in ledger.list_successes("status"):
        commit_hash, block = status.body.get("commit_hash"), ledger.blocks.get(status.height, {})
        if commit_hash and status.height > 0 and commit_hash != block.get("commit_hash"):
            yield f"commit_hash differs from that of block {status.height}: {status}"
    for height, block in ledger.blocks.items():
        if height > 1 and block["previous_hash"] != ledger.blocks.get(height - 1, {}).get("hash"):
            yield f"previous_hash of block {height} is not the hash of block {height - 1}"


def check_at_most_once(ledger: Ledger) -> Iterator[str]:
    for entry in ledger.entries:
        if entry.key and entry.flag in OUTCOMES_BY_FLAG and ledger.holders[entry.key] is not entry:
            yield f"{entry} follows {ledger.holders[entry.key]}"


def list_model_rejections(ledger: Ledger, promise: str) -> Iterator[str]:
    for entry in ledger.valid_entries:
        if entry.rejection and entry.rejection.promise == promise:
            yield f"{entry.rejection}: {entry}"


def list_wrong_effects(ledger: Ledger, is_atomic: bool) -> Iterator[str]:
    for read in ledger.list_successes("block"):
        for transaction in read.body["transactions"]:
            entry = ledger.entries_by_position.get(get_position(transaction))
            if entry and entry.effects and is_atomic == (len(entry.operations) > 1):
                for difference in compare_transaction(
                    entry, transaction["content"], get_viewer(read)
                ):
                    if not difference.is_leak:
                        yield f"{difference.text} at {read.node}: {entry}"


def check_validity(ledger: Ledger) -> Iterator[str]:
    """A transaction that was applied on overtaken reads differs from a serial execution."""
    yield from list_model_rejections(ledger, "validity")
    yield from list_wrong_effects(ledger, is_atomic=False)


def check_atomic_deals(ledger: Ledger) -> Iterator[str]:
    """A valid deal has the effects of all its operations. The reads show that others have none."""
    return list_wrong_effects(ledger, is_atomic=True)


def check_overdrafts(ledger: Ledger) -> Iterator[str]:
    return list_model_rejections(ledger, "overdrafts")


def check_loans(ledger: Ledger) -> Iterator[str]:
    return list_model_rejections(ledger, "loans")
