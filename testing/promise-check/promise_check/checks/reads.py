"""Queries, reports and events show the committed state at the height that they state."""

from collections.abc import Iterator

from ..ledger import HeightIndex, Ledger
from ..network import parse_time
from ..records import Record, get_position, group_records
from ..views import compare_query, compare_report, compare_transaction, get_viewer


def list_answered_queries(ledger: Ledger) -> list[Record]:
    return [query for query in ledger.list_records("query") if query.status in (200, 422)]


def list_reports(ledger: Ledger) -> list[list[Record]]:
    """Returns the pages of each report."""
    return list(group_records(ledger.list_successes("report"), lambda page: page.session).values())


def check_queries(ledger: Ledger) -> Iterator[str]:
    for query in list_answered_queries(ledger):
        if query.height not in ledger.blocks:
            yield f"the ledger has no block at the height of {query}"
        for difference in compare_query(ledger, query):
            if not difference.is_leak:
                yield f"{difference.text}: {query}"


def check_reports(ledger: Ledger) -> Iterator[str]:
    for pages in list_reports(ledger):
        first = pages[0]
        for difference in compare_report(ledger, pages):
            if not difference.is_leak:
                yield (
                    f"{first.name} {first.arguments} at {first.node}, height {first.height}, "
                    f"time {first.start:.0f}: {difference.text}"
                )


def check_report_times(ledger: Ledger) -> Iterator[str]:
    """A time stands for the last block that is not later, among those up to Min-Height at least."""
    times = {height: parse_time(block["time"]) for height, block in ledger.blocks.items()}
    for first, *_ in list_reports(ledger):
        if "at" in first.arguments:
            time_s, next_height = parse_time(first.arguments["at"]), first.height + 1
            is_early = next_height <= first.min_height and times[next_height] <= time_s
            if is_early or times.get(first.height, 0) > time_s:
                yield f"block {first.height} has the time {times.get(first.height)}: {first}"


def check_heights(ledger: Ledger) -> Iterator[str]:
    """A current read is not below Min-Height, nor below an earlier answer of its gateway."""
    answers = group_records(ledger.list_successes("write", "query"), lambda answer: answer.pid)
    indexes = {pid: HeightIndex(records) for pid, records in answers.items() if pid}
    for read in list_answered_queries(ledger) + ledger.list_successes("report"):
        if {"height", "at", "cursor"} & read.arguments.keys():
            continue
        if read.height < read.min_height:
            yield f"height {read.height} is below min_height: {read}"
        earlier = indexes[read.pid].find_highest(read.start) if read.pid in indexes else None
        if earlier and read.height < earlier.height:
            yield f"height {read.height} follows {earlier.height}: {earlier}, then {read}"


def check_events(ledger: Ledger) -> Iterator[str]:
    """Each consumer gets every valid transaction once and in order, also across gateways."""
    for events in group_records(ledger.list_records("event"), lambda event: event.session).values():
        for event, entry in zip(events, ledger.valid_entries):
            if get_position(event.body) != entry.position:
                yield f"expected the event {entry.position}: {event}"
                break
            for difference in compare_transaction(entry, event.body, get_viewer(event)):
                if not difference.is_leak:
                    yield f"{difference.text}: {event}"
        if len(events) != len(ledger.valid_entries):
            yield f"{events[0].session} got {len(events)} of {len(ledger.valid_entries)} events"
