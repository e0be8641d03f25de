"""The clients that read: queries, paged reports at any height, blocks, references and events."""

import json
import time
from contextlib import suppress
from http.client import HTTPException
from random import Random
from typing import TypeVar

from .client import Client
from .network import (
    ACCOUNTS,
    BANK,
    CONFINED_IDENTITY,
    MEMBERS,
    SECOND_TRADER,
    TRADER,
    WAREHOUSE,
    format_time,
)
from .records import END_OF_BLOCK, Json, Record
from .writers import Progress

Item = TypeVar("Item")


class Reader:
    def __init__(
        self, client: Client, progress: Progress, random: Random, member: str, identity: str
    ) -> None:
        self.client = client
        self.progress = progress
        self.random = random
        self.member = member
        self.identity = identity
        self.event_cursor = "start"
        self.event_height = 0  # The height up to which all events have arrived.

    def choose_gateway(self) -> str:
        return self.random.choice(self.client.cluster.list_gateways(self.member))

    def choose_recent(self, items: list[Item]) -> Item:
        return items[-self.random.randint(1, min(len(items), self.random.choice((5, 50, 10**7))))]

    def choose_height(self) -> int:
        return self.choose_recent(list(range(1, self.client.max_height + 1)))

    def choose_min_height(self) -> int:
        return self.random.choice((0, self.client.max_height))

    def repeat_reads(self) -> None:
        reads = [self.read_query] * 3 + [self.read_report] * 2 + [self.read_block]
        if self.identity != CONFINED_IDENTITY:
            reads.append(self.read_reference)
        while self.progress.is_writing:
            self.random.choice(reads)()
            time.sleep(self.random.uniform(0, 0.4))

    def read_query(self) -> None:
        queries: list[tuple[str, Json]] = [("get_account", self.random.choice(ACCOUNTS)._asdict())]
        if self.progress.serials:
            serial = self.choose_recent(self.progress.serials)
            queries.append(("get_receipt", {"warehouse": WAREHOUSE, "serial": serial}))
        if self.progress.loans:
            name, borrower = self.choose_recent(self.progress.loans)
            queries.append(("get_loan", {"bank": BANK, "loan": name, "borrower": borrower}))
        if self.progress.credits:
            queries.append(("get_credit", self.choose_recent(self.progress.credits)))
        fields: Json = {"identity": self.identity, "min_height": self.choose_min_height()}
        self.client.send_read(
            "query", self.choose_gateway(), *self.random.choice(queries), **fields
        )

    def choose_report(self) -> tuple[str, Json]:
        borrower = self.random.choice((TRADER, SECOND_TRADER))
        reports: list[tuple[str, Json]] = [("holdings", {"holder": self.random.choice(MEMBERS)})]
        if self.identity == CONFINED_IDENTITY:
            # Its reports are by default those of its customer, who holds nothing.
            return "holdings", reports[0][1] | {"own": "true"}
        reports.append(("loans", {"party": borrower, "status": "open"}))
        reports.append(("accounts", {"party": BANK}))
        if self.progress.activation.is_set():
            statement = self.random.choice(ACCOUNTS)._asdict() | {"order": "newest"}
            reports += [("account_statement", statement), ("state", {"key_prefix": "account/"})]
        return self.random.choice(reports)

    def read_report(self) -> None:
        """Reads up to four pages, each from another gateway."""
        name, arguments = self.choose_report()
        arguments["limit"] = self.random.choice((3, 10, 30))
        fields: Json = {"identity": self.identity, "session": str(next(self.client.counter))}
        if self.random.random() < 0.6:
            arguments["height"] = self.choose_height()
        else:
            fields["min_height"] = self.choose_min_height()
            if name != "state" and self.progress.activation.is_set() and self.random.random() < 0.4:
                arguments["at"] = format_time(time.time() - self.random.uniform(0, 15))
        for _ in range(4):
            page = self.client.send_read("report", self.choose_gateway(), name, arguments, **fields)
            if "next_cursor" not in page.body:
                return
            arguments = arguments | {"cursor": page.body["next_cursor"]}

    def read_block(self) -> None:
        self.client.fetch_block(self.choose_gateway(), self.choose_height(), self.identity)
        self.client.fetch_status(self.random.choice(self.client.cluster.peers))

    def read_reference(self) -> None:
        if calls := [call for call in self.progress.calls if call.member == self.member]:
            key = self.choose_recent(calls).key
            path = f"/v1/references?key={key}"
            self.client.send_request("reference", self.choose_gateway(), path, key=key)

    def read_final_state(self) -> None:
        """Reads every account, each statement that the member may read, and all holdings."""
        node, height = self.choose_gateway(), self.client.max_height
        reports: list[tuple[str, Json]] = [("holdings", {"holder": self.member})]
        for account in ACCOUNTS:
            query = "query", node, "get_account", account._asdict()
            self.client.repeat_request(self.client.send_read, *query, min_height=height)
            if self.member in (account.bank, account.owner):
                reports.append(("account_statement", account._asdict() | {"order": "newest"}))
        for name, arguments in reports:
            session = str(next(self.client.counter))
            arguments |= {"height": height, "limit": 1000}
            while True:
                page = self.client.repeat_request(
                    self.client.send_read, "report", node, name, arguments, session=session
                )
                if "next_cursor" not in page.body:
                    break
                arguments = arguments | {"cursor": page.body["next_cursor"]}

    def consume_events(self) -> None:
        while self.progress.is_reading:
            with suppress(OSError, HTTPException):
                self.read_event_stream(self.choose_gateway(), self.random.uniform(5, 40))
            time.sleep(0.3)

    def read_event_stream(self, node: str, duration_s: float) -> None:
        start, session = time.monotonic(), f"{self.member}/{self.identity}"
        headers = self.client.build_headers(
            Record("event", start, node=node, identity=self.identity)
        )
        with self.client.open_connection(node, 8) as connection:
            connection.request("GET", f"/v1/events?after={self.event_cursor}", headers=headers)
            for line in connection.getresponse():
                # A line without its end is the rest of a broken connection.
                if not line.startswith(b"data:") or not line.endswith(b"\n"):
                    continue
                body = json.loads(line[5:])
                if "transaction_id" in body:
                    fields: Json = {"node": node, "identity": self.identity, "session": session}
                    event = Record("event", start, body=body, status=200, **fields)
                    self.client.cluster.add_record(event)
                if "cursor" in body:
                    self.event_cursor = body["cursor"]
                    height, index = map(int, self.event_cursor.split(":")[:2])
                    self.event_height = height if index == END_OF_BLOCK else height - 1
                if time.monotonic() > start + duration_s or not self.progress.is_reading:
                    return
