"""Forwards each node's configured port to its listen port, and stalls the links that a file lists.

Usage: proxy.py LINKS_FILE PORT:LISTEN_PORT...
The file is a JSON list of pairs: a source process ID, and a destination port.
"""

import asyncio
import json
import os
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import cast

POLL_INTERVAL_S = 0.15

connections: set["Inbound"] = set()
cut_links: set[tuple[int, int]] = set()


class Endpoint(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self, other: "Endpoint | None" = None) -> None:
        self.other = other

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if self.other and not self.other.transport.is_closing():
            self.other.transport.write(data)

    def connection_lost(self, error: Exception | None) -> None:
        if self.other:
            self.other.transport.close()


class Inbound(Endpoint):
    def __init__(self, port: int, listen_port: int) -> None:
        super().__init__()
        self.port = port
        self.listen_port = listen_port
        self.source_pid: int | None = None  # None if unresolved; 0 if it is in no cut link.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.transport.pause_reading()
        self.task = asyncio.create_task(self.connect_node())

    def connection_lost(self, error: Exception | None) -> None:
        connections.discard(self)
        super().connection_lost(error)

    async def connect_node(self) -> None:
        try:
            _, self.other = await asyncio.get_running_loop().create_connection(
                lambda: Endpoint(self), "127.0.0.1", self.listen_port
            )
        except OSError:
            self.transport.abort()
            return
        connections.add(self)
        self.update_flow()

    def update_flow(self) -> None:
        is_cut = any(
            port == self.port and self.source_pid in (pid, None) for pid, port in cut_links
        )
        for endpoint in filter(None, (self, self.other)):
            if is_cut:
                endpoint.transport.pause_reading()
            else:
                endpoint.transport.resume_reading()


def resolve_sources(unresolved: list[Inbound]) -> None:
    pids_by_socket, sockets_by_ports = {}, {}
    for pid in {pid for pid, _ in cut_links}:
        with suppress(OSError):
            for descriptor in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    pids_by_socket[os.readlink(f"/proc/{pid}/fd/{descriptor}")] = pid
    for table in ("tcp", "tcp6"):
        with suppress(OSError):
            for fields in map(str.split, Path("/proc/net", table).read_text().splitlines()[1:]):
                ports = int(fields[1][-4:], 16), int(fields[2][-4:], 16)
                sockets_by_ports[ports] = f"socket:[{fields[9]}]"
    for connection in unresolved:
        source_port = (connection.transport.get_extra_info("peername") or (0, 0))[1]
        socket = sockets_by_ports.get((source_port, connection.port), "")
        connection.source_pid = pids_by_socket.get(socket, 0)


async def main() -> None:
    parent_pid = os.getppid()
    for argument in sys.argv[2:]:
        port, listen_port = map(int, argument.split(":"))
        create_protocol = partial(Inbound, port, listen_port)
        await asyncio.get_running_loop().create_server(create_protocol, "127.0.0.1", port)
    while os.getppid() == parent_pid:
        links = {(pid, port) for pid, port in json.loads(Path(sys.argv[1]).read_text())}
        if links != cut_links:
            cut_links.clear()
            cut_links.update(links)
            for connection in connections:
                connection.source_pid = None
        unresolved = [connection for connection in connections if connection.source_pid is None]
        if cut_links and unresolved:
            resolve_sources(unresolved)
        for connection in connections:
            connection.update_flow()
        await asyncio.sleep(POLL_INTERVAL_S)


if __name__ == "__main__":
    asyncio.run(main())
