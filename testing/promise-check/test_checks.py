"""Shows that each check finds a violation that is seeded into the records of a real run."""

import pickle
import struct
import unittest
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

from promise_check.checks import CHECKS
from promise_check.checks.limits import list_approved_entries, list_token_uses
from promise_check.ledger import Entry, Ledger
from promise_check.markers import MarkerScanner, compute_marker_readers
from promise_check.network import BANK, CLERK, CONFINED_IDENTITY, MEMBERS, format_cents, parse_cents
from promise_check.records import Json, Record, get_position, load_records
from promise_check.views import compare_query, compare_report

SERIALIZED_RECORDS = pickle.dumps(load_records(Path(__file__).with_name("recorded-run.jsonl.xz")))

Mutation = Callable[["Run"], None]
MUTATIONS: list[tuple[str, Mutation]] = []


def violates(check_name: str) -> Callable[[Mutation], None]:
    return lambda mutation: MUTATIONS.append((check_name, mutation))


class Run:
    """A copy of the recorded run. `ledger` shares its records, and describes them as recorded."""

    def __init__(self) -> None:
        self.records: list[Record] = pickle.loads(SERIALIZED_RECORDS)
        self.ledger = Ledger(self.records)

    def list_answers(self, kind: str, name: str = "") -> list[Record]:
        return [item for item in self.ledger.list_successes(kind) if name in ("", item.name)]

    def find_entry(self, flag: str, *functions: str, identity: str = "") -> Entry:
        """Returns the last transaction that has `flag` and exactly these `functions`."""
        return next(
            entry
            for entry in reversed(self.ledger.entries)
            if entry.flag == flag
            and tuple(operation["function"] for operation in entry.operations) == functions
            and identity in ("", entry.content["identity"])
        )

    def find_deal(self, flag: str = "VALID") -> Entry:
        return self.find_entry(flag, "settle_trade", "settle_trade", "transfer_cash")

    def get_transaction(self, entry: Entry) -> Json:
        height, index = entry.position
        transaction: Json = self.ledger.blocks[height]["transactions"][index]
        return transaction

    def find_event(self, entry: Entry, session: str) -> Record:
        events = (event for event in self.list_answers("event") if event.session == session)
        return next(event for event in events if get_position(event.body) == entry.position)

    def find_secret(self) -> tuple[int, str]:
        """Returns a marker, and a member that may not read it."""
        cents, readers = next(iter(compute_marker_readers(self.ledger).items()))
        return cents, min(set(MEMBERS) - readers)

    def list_rows(self, report_name: str) -> Iterator[Json]:
        for page in self.list_answers("report", report_name):
            if "height" in page.arguments:
                yield from page.body["rows"]

    def add_record(self, kind: str, **fields: Any) -> None:
        self.records.append(Record(kind, self.records[-1].end, self.records[-1].end, **fields))


def add_cent(fields: Json, name: str) -> None:
    fields[name] = format_cents(parse_cents(fields[name]) + 1)


@violates("agreement")
def show_another_flag(run: Run) -> None:
    block = next(block for block in run.list_answers("block") if block.body["transactions"])
    transactions = [item | {"flag": "MALFORMED"} for item in block.body["transactions"]]
    run.records.insert(0, replace(block, body=block.body | {"transactions": transactions}))


@violates("agreement")
def change_commit_hash_of_peer(run: Run) -> None:
    statuses = reversed(run.list_answers("status"))
    next(item for item in statuses if item.body.get("commit_hash")).body["commit_hash"] = "00"


@violates("agreement")
def break_hash_chain(run: Run) -> None:
    run.ledger.blocks[5]["previous_hash"] = "00"


@violates("at_most_once")
def apply_deposit_twice(run: Run) -> None:
    entry = run.find_entry("VALID", "deposit_cash")
    transactions = run.ledger.blocks[entry.position[0]]["transactions"]
    transactions.append(run.get_transaction(entry) | {"index": len(transactions)})


@violates("validity")
def redeem_foreign_receipt(run: Run) -> None:
    run.get_transaction(run.find_entry("REJECTED", "redeem_receipt"))["flag"] = "VALID"


@violates("validity")
def lose_write_of_valid_transaction(run: Run) -> None:
    run.find_entry("VALID", "redeem_receipt").content["changes"].clear()


@violates("atomic_deals")
def apply_deal_partly(run: Run) -> None:
    run.find_deal().content["changes"].pop()


@violates("overdrafts")
def apply_uncovered_withdrawal(run: Run) -> None:
    run.get_transaction(run.find_entry("REJECTED", "withdraw_cash"))["flag"] = "VALID"


@violates("loans")
def apply_early_enforcement(run: Run) -> None:
    run.get_transaction(run.find_entry("REJECTED", "enforce_loan"))["flag"] = "VALID"


@violates("loans")
def dispute_after_deadline(run: Run) -> None:
    height = run.find_entry("VALID", "dispute_loan").position[0]
    run.ledger.blocks[height]["time"] = "2999-01-01T00:00:00Z"


@violates("durability")
def lose_confirmed_commit(run: Run) -> None:
    run.get_transaction(run.find_entry("VALID", "register_site"))["flag"] = "READ_CONFLICT"


@violates("outcomes")
def report_commit_as_rejected(run: Run) -> None:
    entry = run.find_entry("VALID", "deposit_cash")
    body = {"code": "rejected", "settled": True}
    run.records.append(replace(entry.writes[-1], status=422, body=body))


@violates("outcomes")
def deny_settled_reference(run: Run) -> None:
    entry = run.find_entry("VALID", "deposit_cash")
    run.add_record("reference", key=entry.key, status=404, body={"height": entry.position[0]})


@violates("definite_failures")
def apply_refused_call(run: Run) -> None:
    for write in run.find_entry("VALID", "deposit_cash").writes:
        write.status = 503


@violates("rejections")
def reject_covered_withdrawal(run: Run) -> None:
    operation = run.find_entry("REJECTED", "withdraw_cash").operations[0]
    operation["arguments"] |= {"account": "main", "amount": "1"}


@violates("real_time_order")
def commit_before_request(run: Run) -> None:
    for write in run.find_entry("VALID", "deposit_cash").writes:
        write.start = run.records[-1].end


@violates("queries")
def change_queried_balance(run: Run) -> None:
    results = (query.body["result"] for query in run.list_answers("query", "get_account"))
    add_cent(next(result for result in results if result["balance"]), "balance")


@violates("queries")
def hide_balance_from_reader(run: Run) -> None:
    results = (query.body["result"] for query in run.list_answers("query", "get_account"))
    next(result for result in results if result["balance"])["balance"] = None


@violates("reports")
def change_running_balance(run: Run) -> None:
    add_cent(next(run.list_rows("account_statement")), "balance")


@violates("reports")
def change_holding(run: Run) -> None:
    next(run.list_rows("holdings"))["status"] = "redeemed"


@violates("reports")
def omit_last_posting(run: Run) -> None:
    run.list_answers("report", "account_statement")[-1].body["rows"].pop()


@violates("reports")
def answer_at_another_height(run: Run) -> None:
    page = next(page for page in run.list_answers("report") if "height" in page.arguments)
    page.body["height"] = page.height + 1


@violates("report_times")
def answer_for_later_time(run: Run) -> None:
    page = next(page for page in run.list_answers("report") if "cursor" not in page.arguments)
    page.arguments["at"], page.body["height"] = "2000-01-01T00:00:00Z", max(run.ledger.blocks)


@violates("heights")
def ignore_min_height(run: Run) -> None:
    query = run.list_answers("query")[-1]
    query.min_height = query.height + 1


@violates("heights")
def lower_height_of_gateway(run: Run) -> None:
    query = run.list_answers("query")[-1]
    query.min_height, query.body["height"] = 0, 1


@violates("events")
def skip_event(run: Run) -> None:
    run.records.remove(run.find_event(run.find_deal(), f"{BANK}/admin"))


@violates("events")
def change_delta_of_event(run: Run) -> None:
    event = run.find_event(run.find_deal(), f"{BANK}/admin")
    add_cent(event.body["changes"][0]["value"], "delta")


@violates("secret_fields")
def show_offered_price_to_bank(run: Run) -> None:
    entry = run.find_entry("VALID", "offer_trade")
    event = run.find_event(entry, f"{BANK}/admin")
    event.body["arguments"]["price"] = entry.operations[0]["arguments"]["price"]


@violates("secret_fields")
def show_delta_to_confined_identity(run: Run) -> None:
    event = run.find_event(run.find_deal(), f"{MEMBERS[0]}/{CONFINED_IDENTITY}")
    event.body["changes"][0]["value"]["delta"] = "1.00"


@violates("markers_in_answers")
def quote_marker_in_error(run: Run) -> None:
    cents, member = run.find_secret()
    body = {"detail": f"it holds {format_cents(cents)} USD"}
    run.add_record("query", node=f"{member}-gateway1", status=503, body=body)


@violates("markers_in_files")
def store_marker_at_other_member(run: Run) -> None:
    cents, member = run.find_secret()
    run.add_record("file", arguments={"reader": member, "markers": [cents]})


@violates("limits")
def apply_operation_without_approval(run: Run) -> None:
    list_approved_entries(run.ledger)[0].content["identity"] = CLERK


@violates("limits")
def exceed_amount_limit(run: Run) -> None:
    entry = run.find_entry("VALID", "transfer_cash", identity=CLERK)
    entry.operations[0]["arguments"]["amount"] = format_cents(10**15)


@violates("limits")
def call_forbidden_function(run: Run) -> None:
    entry = run.find_entry("VALID", "redeem_receipt")
    entry.content |= {"organization": MEMBERS[0], "identity": CLERK}


@violates("approvals")
def forge_approval(run: Run) -> None:
    key = list_approved_entries(run.ledger)[0].key
    run.records[:] = [item for item in run.records if (item.kind, item.key) != ("approve", key)]


@violates("approvals")
def approve_void_request(run: Run) -> None:
    approval = list_approved_entries(run.ledger)[-1]
    enrollment = next(
        entry
        for entry in run.ledger.valid_entries
        if entry.content["function"] == "enroll" and entry.content["arguments"]["name"] == CLERK
        if entry.writes
    )
    # A copy of the enrollment takes the approval's index, and the approval moves to the end.
    transactions = run.ledger.blocks[approval.position[0]]["transactions"]
    original = run.get_transaction(approval)
    transactions[original["index"]] = run.get_transaction(enrollment) | {
        name: original[name] for name in ("height", "index")
    }
    transactions.append(original | {"index": len(transactions)})


@violates("revocations")
def use_revoked_token(run: Run) -> None:
    _, revocation = list_token_uses(run.ledger)[0]
    token_id = revocation.key.removeprefix("revoked-token:")
    run.add_record("token_use", name=token_id, key=run.find_entry("VALID", "register_site").key)


@violates("outages")
def commit_without_quorum(run: Run) -> None:
    arguments = {"nodes": [], "outage": "quorum"}
    run.records.append(Record("fault", 0, run.records[-1].end, arguments=arguments))


@violates("availability")
def exit_unexpectedly(run: Run) -> None:
    run.add_record("unavailable", name="orderer1 exited with code 70")


@violates("error_codes")
def answer_with_internal_error(run: Run) -> None:
    run.add_record("query", status=500)


@violates("activation")
def fall_back_to_plaintext(run: Run) -> None:
    del run.find_entry("VALID", "deposit_cash").content["secret_arguments"]


@violates("audit")
def fail_audit(run: Run) -> None:
    run.ledger.list_records("audit")[0].status = 1


@violates("coverage")
def find_no_marker_at_readers(run: Run) -> None:
    run.records[:] = [record for record in run.records if record.kind != "file"]


class CheckTest(unittest.TestCase):
    def test_recorded_run_passes_every_check(self) -> None:
        ledger = Run().ledger
        for name, check in CHECKS.items():
            with self.subTest(name):
                self.assertEqual([], list(check(ledger)))

    def test_every_check_has_a_seeded_violation(self) -> None:
        self.assertEqual(set(CHECKS), {name for name, _ in MUTATIONS})

    def test_each_seeded_violation_is_found(self) -> None:
        for name, mutate in MUTATIONS:
            with self.subTest(check=name, mutation=mutate.__name__):
                run = Run()
                mutate(run)
                self.assertIsNotNone(next(CHECKS[name](Ledger(run.records)), None))

    def test_null_for_a_public_balance_is_a_difference(self) -> None:
        ledger = Run().ledger
        query = next(
            query
            for query in ledger.list_successes("query")
            if query.name == "get_account" and query.identity != CONFINED_IDENTITY
            if query.body["result"]["balance"] is None
        )
        page = next(
            page
            for page in ledger.list_successes("report")
            if page.name == "accounts" and "cursor" not in page.arguments
            if any(row["balance"] is None for row in page.body["rows"])
        )

        ledger.activation.body["height"] = max(ledger.blocks)
        self.assertEqual(1, len(list(compare_query(ledger, query))))
        self.assertEqual([], list(compare_report(ledger, [page])))
        ledger.first_update_height = page.height + 1
        self.assertNotEqual([], list(compare_report(ledger, [page])))

    def test_scanner_finds_each_encoding_at_each_alignment(self) -> None:
        cents = 2**45 + 300
        encodings = [struct.pack(order, sign * cents) for order in ("<q", ">q") for sign in (1, -1)]
        encodings += [bytes.fromhex(text) for text in ("ac828080808008", "d7848080808010")]
        encodings += [bytes.fromhex(text) for text in ("0620000000012c", "06dffffffffed4")]
        encodings += [b"351843720891.32", b"35184372089132"]
        scanner = MarkerScanner([cents, cents + 2])
        for encoding in encodings:
            for offset in range(4):
                with self.subTest(encoding=encoding, offset=offset):
                    self.assertEqual({cents}, scanner.find_markers(b"x" * offset + encoding))
