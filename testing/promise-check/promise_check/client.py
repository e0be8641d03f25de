"""Sends HTTP requests to gateways and monitoring ports, and records each with its response."""

import itertools
import json
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException
from typing import Any
from urllib.parse import urlencode

from .cluster import Cluster
from .records import CONNECTION_REFUSED, NO_RESPONSE, Json, Record

DEFAULT_TIMEOUT_S = 5
# The socket waits this much longer than Timeout-Seconds, so that a late response is recorded.
SOCKET_MARGIN_S = 10


@dataclass(frozen=True)
class Call:
    """One or several operations under one reference."""

    member: str
    identity: str
    key: str
    operations: list[Json]


def build_operation(function: str, /, **arguments: str) -> Json:
    contract = "identity" if function == "enroll" else "grain"
    return {"contract": contract, "function": function, "arguments": arguments}


class Client:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.tokens: dict[tuple[str, str], str] = {}  # By member and identity.
        self.counter = itertools.count(1)
        self.max_height = 0  # Of all confirmed commits.

    def create_token(self, member: str, identity: str) -> None:
        token = self.cluster.run_command("token", "create", identity, "--as", member)
        self.tokens[member, identity] = token

    def create_call(self, member: str, *operations: Json, identity: str = "admin") -> Call:
        return Call(member, identity, f"key-{next(self.counter)}", list(operations))

    def open_connection(self, node: str, timeout_s: float) -> closing[HTTPConnection]:
        return closing(HTTPConnection("127.0.0.1", self.cluster.http_ports[node], timeout_s))

    def build_headers(self, record: Record) -> dict[str, str]:
        if record.node not in self.cluster.gateways:
            return {}
        return {"Authorization": f"Bearer {self.tokens[record.member, record.identity]}"}

    def send_request(
        self,
        kind: str,
        node: str,
        path: str,
        body: Json | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        **fields: Any,
    ) -> Record:
        """Posts `body`, if any. With a `timeout_s` below 1, it closes the connection at that time."""
        record = Record(kind, time.monotonic(), node=node, **fields)
        process = self.cluster.processes.get(node)
        optional_headers = {
            "Idempotency-Key": kind == "write" and record.key,
            "Min-Height": record.min_height,
            "Timeout-Seconds": int(timeout_s),
            "Content-Type": body is not None and "application/json",
        }
        headers = self.build_headers(record)
        headers |= {name: str(value) for name, value in optional_headers.items() if value}
        try:
            socket_timeout_s = timeout_s + (SOCKET_MARGIN_S if timeout_s >= 1 else 0)
            with self.open_connection(node, socket_timeout_s) as connection:
                if body is None:
                    connection.request("GET", path, headers=headers)
                else:
                    connection.request("POST", path, json.dumps(body), headers)
                response = connection.getresponse()
                record.body, record.status = json.loads(response.read()), response.status
        except (OSError, HTTPException) as error:
            is_refused = isinstance(error, ConnectionRefusedError)
            record.status = CONNECTION_REFUSED if is_refused else NO_RESPONSE
        if process and process is self.cluster.processes.get(node):
            record.pid = process.pid
        return self.cluster.add_record(record)

    def send_write(self, node: str, call: Call, timeout_s: float = DEFAULT_TIMEOUT_S) -> Record:
        path, body = "/v1/transactions", {"operations": call.operations}
        if len(call.operations) == 1:
            operation = call.operations[0]
            path = f"/v1/contracts/{operation['contract']}/transactions/{operation['function']}"
            body = operation["arguments"]
        record = self.send_request(
            "write",
            node,
            path,
            body,
            timeout_s,
            arguments={"operations": call.operations},
            identity=call.identity,
            key=call.key,
        )
        if record.status == 200:
            self.max_height = max(self.max_height, record.height)
        return record

    def cancel_call(self, node: str, call: Call) -> Record:
        path = f"/v1/references/cancel?key={call.key}"
        return self.send_request("cancel", node, path, {}, identity=call.identity, key=call.key)

    def send_read(self, kind: str, node: str, name: str, arguments: Json, **fields: Any) -> Record:
        """Sends a query, or reads a page of a report. The state counts as the report `state`."""
        resource = {"query": f"queries/{name}", "report": f"reports/{name}"}[kind]
        path = f"/v1/contracts/grain/{name if name == 'state' else resource}?{urlencode(arguments)}"
        return self.send_request(kind, node, path, name=name, arguments=arguments, **fields)

    def fetch_block(self, node: str, height: int, identity: str = "admin") -> Record:
        """Joins the block's pages in one record, which fails if any page does."""
        path = f"/v1/blocks/{height}?limit=500"
        block = self.send_request("block", node, path, identity=identity)
        while block.status == 200 and "next_index" in block.body:
            page_path = f"{path}&from_index={block.body['next_index']}"
            page = self.send_request("block_page", node, page_path, identity=identity)
            transactions = block.body["transactions"] + page.body.get("transactions", [])
            block.status, block.body = page.status, page.body | {"transactions": transactions}
        return block

    def fetch_status(self, node: str) -> Record:
        path = "/readyz" if node in self.cluster.gateways else "/status"
        return self.send_request("status", node, path, timeout_s=0.9)

    def wait_until(self, condition: Callable[[], object], describe: Callable[[], str]) -> None:
        timeout_s = self.cluster.options.recovery_timeout_s
        deadline = time.monotonic() + timeout_s
        while not condition():
            if time.monotonic() > deadline:
                raise TimeoutError(f"after {timeout_s} s: {describe()}")
            time.sleep(0.3)

    def repeat_request(self, send: Callable[..., Record], *arguments: Any, **fields: Any) -> Record:
        """Repeats `send` until its status is 200, or raises TimeoutError."""
        responses: list[Record] = []

        def has_succeeded() -> bool:
            responses.append(send(*arguments, **fields))
            return responses[-1].status == 200

        self.wait_until(has_succeeded, lambda: f"no status 200: {responses[-1]}")
        return responses[-1]

    def commit_operation(self, member: str, function: str, /, **arguments: str) -> Record:
        call = self.create_call(member, build_operation(function, **arguments))
        return self.repeat_request(self.send_write, self.cluster.list_gateways(member)[0], call)

    def commit_probes(self) -> None:
        """Commits one new transaction through every gateway."""
        for node in self.cluster.gateways:
            site = f"probe{next(self.counter)}"
            operation = build_operation("register_site", site=site, location="Ames", license="1")
            call = self.create_call(node.split("-")[0], operation)
            self.repeat_request(self.send_write, node, call)

    def wait_for_nodes(self, nodes: list[str], min_height: int = 0) -> None:
        for node in nodes:
            if node not in self.cluster.lying_orderers:
                self.wait_for_node(node, 0 if node in self.cluster.gateways else min_height)

    def wait_for_node(self, node: str, min_height: int) -> None:
        def is_ready() -> bool:
            status = self.fetch_status(node)
            return status.body.get("state") == "ready" and max(status.height, 0) >= min_height

        self.wait_until(is_ready, lambda: f"{node} is not ready: {self.fetch_status(node).body}")
