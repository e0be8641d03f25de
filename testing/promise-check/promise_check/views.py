"""Compares what one identity was shown with the model: amounts are exact for readers, else null."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

from .ledger import Entry, Ledger
from .markers import SECRET_PARAMETERS
from .model import Amount, Loan, Posting, Receipt, Transaction
from .network import BANK, CONFINED_IDENTITY, MEMBERS, Account, parse_cents
from .records import END_OF_BLOCK, Json, Record

# These statuses depend on the reader's clock.
CLOCK_DEPENDENT_STATUSES = {"lapsed": "requested", "expired": "pending"}


@dataclass(frozen=True)
class Difference:
    text: str
    is_leak: bool = False


def get_viewer(record: Record) -> str:
    """Returns the member whose amounts `record` may show. The confined customer has none."""
    return "" if record.identity == CONFINED_IDENTITY else record.member


def compare_values(expected: Any, actual: Any, viewer: str, path: str = "") -> Iterator[Difference]:
    """Ignores the fields that `expected` omits. An expected None stands for an absent field."""
    if isinstance(expected, Amount):
        is_reader = viewer in expected.readers
        if actual is not None and expected.is_secret and not is_reader:
            yield Difference(f"{path} shows {actual}, but {viewer!r} is no reader", is_leak=True)
        elif is_reader if actual is None else parse_cents(actual) != expected.cents:
            yield Difference(f"{path} is {actual}, expected {expected.cents} cents")
    elif isinstance(expected, dict) and isinstance(actual, dict):
        for name, value in expected.items():
            yield from compare_values(value, actual.get(name), viewer, f"{path}.{name}")
    elif isinstance(expected, list) and isinstance(actual, list) and len(expected) == len(actual):
        for index, (value, actual_value) in enumerate(zip(expected, actual)):
            yield from compare_values(value, actual_value, viewer, f"{path}[{index}]")
    elif expected != CLOCK_DEPENDENT_STATUSES.get(str(actual), actual):
        yield Difference(f"{path} is {actual}, expected {expected}")


def describe_account(state: Transaction, account: Account, hides_public_balance: bool) -> Json:
    is_shown_to_all = not state.is_activated and not hides_public_balance
    readers = frozenset(MEMBERS if is_shown_to_all else (account.bank, account.owner))
    balance = Amount(state.get_value("balance", account), readers, state.is_activated)
    return account._asdict() | {"balance": balance}


def describe_receipt(serial: str, receipt: Receipt) -> Json:
    offer = receipt.offer and {"buyer": receipt.offer.buyer, "price": receipt.offer.price}
    return {"serial": serial, "holder": receipt.holder, "status": receipt.status, "offer": offer}


def describe_loan(name: str, loan: Loan) -> Json:
    fields = {
        "loan": name,
        "borrower": loan.borrower,
        "status": loan.status,
        "principal": loan.principal,
    }
    if loan.status != "open":
        return fields
    return fields | {
        "outstanding": replace(loan.principal, cents=loan.debt - loan.repaid),
        "receipts": [{"serial": serial} for serial in loan.pledged_serials],
        "dispute": {"status": loan.dispute} if loan.dispute else None,
    }


def list_values(state: Transaction, record_type: str) -> list[tuple[Any, Any]]:
    pairs = (
        (name, state.get_value(record_type, name)) for name in state.store.versions[record_type]
    )
    return [(name, value) for name, value in pairs if value is not None]


def compare_query(ledger: Ledger, query: Record) -> Iterator[Difference]:
    state, arguments = ledger.get_state(query.height), query.arguments
    expected = None
    if query.name == "get_account" and state.get_value("balance", Account(**arguments)) is not None:
        expected = describe_account(state, Account(**arguments), hides_public_balance=False)
        expected["frozen"] = state.get_value("freeze", Account(**arguments)) or None
    elif query.name == "get_receipt" and (value := state.get_value("receipt", arguments["serial"])):
        expected = describe_receipt(arguments["serial"], value)
    elif query.name == "get_loan" and (value := state.get_value("loan", arguments["loan"])):
        expected = describe_loan(arguments["loan"], value)
    elif query.name == "get_credit" and (value := state.get_value("credit", arguments["credit"])):
        expected = {"status": value.status, "amount": value.amount}
    return compare_values(expected, query.body.get("result"), get_viewer(query), "result")


def describe_statement(ledger: Ledger, account: Account, height: int) -> list[Json]:
    """Returns the account's postings up to `height`, newest first."""
    rows = []
    for position, _ in ledger.store.versions["balance"].get(account, []):
        effects = ledger.entries_by_position[position].effects
        if effects and position <= (height, END_OF_BLOCK):
            rows += [
                {
                    "height": str(position[0]),
                    "index": str(position[1]),
                    "amount": posting.amount,
                    "balance": replace(posting.amount, cents=posting.balance),
                }
                for posting in effects.postings
                if posting.account == account
            ]
    return rows[::-1]


def describe_unordered_rows(ledger: Ledger, height: int, report: Record) -> list[Json]:
    state, arguments = ledger.get_state(height), report.arguments
    if report.name == "holdings":
        return [
            describe_receipt(serial, receipt)
            for serial, receipt in list_values(state, "receipt")
            if receipt.holder == arguments["holder"] and receipt.status != "redeemed"
        ]
    if report.name == "loans":
        return [
            describe_loan(name, loan)
            for name, loan in list_values(state, "loan")
            if loan.borrower == arguments["party"] and loan.status == "open"
        ]
    # Reports hide others' balances from an upgrade's first update on, and queries from its last.
    return [
        describe_account(state, account, hides_public_balance=height >= ledger.first_update_height)
        for account, _ in list_values(state, "balance")
        if report.name == "state" or BANK in (account.bank, account.owner)
    ]


def get_row_name(row: Json) -> str:
    return str(row.get("serial") or row.get("loan") or [row[name] for name in Account._fields])


def compare_report(ledger: Ledger, pages: list[Record]) -> Iterator[Difference]:
    first, is_complete = pages[0], "next_cursor" not in pages[-1].body
    height = first.arguments.get("height", first.height)
    if height not in ledger.blocks or any(page.height != height for page in pages):
        yield Difference(f"the pages have the heights {[page.height for page in pages]}")
        return
    rows = [row.get("value", row) for page in pages for row in page.body["rows"]]
    if first.name == "account_statement":
        account = Account(*(first.arguments[name] for name in Account._fields))
        expected = describe_statement(ledger, account, height)[: None if is_complete else len(rows)]
    else:
        names = set(map(get_row_name, rows))
        expected = describe_unordered_rows(ledger, height, first)
        expected = [row for row in expected if is_complete or get_row_name(row) in names]
        expected, rows = sorted(expected, key=get_row_name), sorted(rows, key=get_row_name)
    yield from compare_values(expected, rows, get_viewer(first), "rows")


def compare_postings(
    postings: list[Posting], changes: list[Json], viewer: str
) -> Iterator[Difference]:
    """Each account has the sum of the payments that `viewer` may read, and null for any others."""
    deltas = [
        (Account(*(value[name] for name in Account._fields)), value["delta"])
        for value in changes
        if value.get("kind") == "account" and "delta" in value
    ]
    for account in {posting.account for posting in postings} | dict(deltas).keys():
        amounts = [posting.amount for posting in postings if posting.account == account]
        texts = [text for other, text in deltas if other == account]
        readable = [item for item in amounts if viewer in item.readers or not item.is_secret]
        hides_amount = len(readable) < len(amounts)
        expected = sum(amount.cents for amount in readable)
        actual = sum(parse_cents(text) for text in texts if text is not None)
        is_outsider = all(viewer not in amount.readers for amount in amounts)
        if texts == [None] and amounts and is_outsider:
            continue  # A payment of an earlier loan may be encrypted too.
        if not texts or actual != expected or (None in texts) != hides_amount:
            is_leak = hides_amount and None not in texts and bool(texts)
            yield Difference(f"{account} has the deltas {texts}, expected {amounts}", is_leak)


def compare_transaction(entry: Entry, content: Json, viewer: str) -> Iterator[Difference]:
    """Compares an event, or a block's transaction, with the request and the model's effects."""
    if entry.flag == "REJECTED" and viewer != entry.member:
        for operation in content.get("operations", [content]):
            for name in operation.get("secret_arguments", []):
                if operation["arguments"][name] is not None:
                    yield Difference(f"{viewer!r} reads {name} of a rejection", is_leak=True)
    if not entry.effects:
        return
    expected = []
    for operation, amounts in zip(entry.operations, entry.effects.secret_arguments):
        arguments = operation["arguments"]
        public = {name: arguments[name] for name in arguments if name not in SECRET_PARAMETERS}
        expected.append({"function": operation["function"], "arguments": public | amounts})
    yield from compare_values(expected, content.get("operations", [content]), viewer, "operations")
    changes = [change.get("value", {}) for change in content["changes"]]
    yield from compare_postings(entry.effects.postings, changes, viewer)
    expected_receipts = [
        describe_receipt(name, value)
        for (record_type, name), value in entry.effects.changes.items()
        if record_type == "receipt"
    ]
    receipts = [value for value in changes if value.get("kind") == "receipt"]
    yield from compare_values(
        sorted(expected_receipts, key=get_row_name),
        sorted(receipts, key=get_row_name),
        viewer,
        "receipts",
    )
