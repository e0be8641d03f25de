"""Only its readers get an amount: in no answer, event, log or file of another member."""

import json
from collections.abc import Iterator

from ..ledger import Ledger
from ..markers import compute_marker_readers, find_numbers
from ..records import Json, Record, get_position
from ..views import Difference, compare_query, compare_report, compare_transaction, get_viewer
from .reads import list_answered_queries, list_reports


def list_transaction_views(ledger: Ledger) -> Iterator[tuple[Record, Json, Json]]:
    """Yields a response, the part of it that has a position, and that transaction's content."""
    for event in ledger.list_records("event"):
        yield event, event.body, event.body
    for block in ledger.list_successes("block"):
        for transaction in block.body["transactions"]:
            yield block, transaction, transaction.get("content", {})


def list_differences(ledger: Ledger) -> Iterator[tuple[Record, Iterator[Difference]]]:
    for query in list_answered_queries(ledger):
        yield query, compare_query(ledger, query)
    for pages in list_reports(ledger):
        yield pages[0], compare_report(ledger, pages)
    for record, transaction, content in list_transaction_views(ledger):
        if entry := ledger.entries_by_position.get(get_position(transaction)):
            yield record, compare_transaction(entry, content, get_viewer(record))


def check_secret_fields(ledger: Ledger) -> Iterator[str]:
    """Each field that holds a secret is null for a member that is not among its readers."""
    for record, differences in list_differences(ledger):
        yield from (f"{item.text}: {record}" for item in differences if item.is_leak)


def check_markers_in_answers(ledger: Ledger) -> Iterator[str]:
    """No text of any answer, error messages included, has a marker that its recipient may not read."""
    readers = compute_marker_readers(ledger)
    for records in ledger.records_by_kind.values():
        for record in (record for record in records if record.node):
            viewer = "" if record.kind == "status" else get_viewer(record)
            for cents in find_numbers(json.dumps(record.body).encode()) & readers.keys():
                if viewer not in readers[cents]:
                    yield f"only {sorted(readers[cents])} may read {cents} cents: {record}"


def check_markers_in_files(ledger: Ledger) -> Iterator[str]:
    """Only a reader's peers store a marker. Orderers, logs and metrics have none."""
    readers = compute_marker_readers(ledger)
    for scan in ledger.list_records("file"):
        for cents in scan.arguments["markers"]:
            if cents in readers and scan.arguments["reader"] not in readers[cents]:
                yield f"only {sorted(readers[cents])} may read {cents} cents: {scan.name}"
