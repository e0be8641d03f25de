"""Runs orderers, peers and gateways as child processes on loopback, and runs commands."""

import json
import os
import re
import shlex
import subprocess
import sys
import threading
import time
from argparse import Namespace
from pathlib import Path

from .network import BANK, MEMBERS, TRADER
from .records import Record

JVM_OPTIONS = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -Xms64m"
# Without an AOT cache, a node starts no child process.
NODE_JVM_OPTIONS = f"{JVM_OPTIONS} -Xmx384m -XX:AOTMode=auto"
# With small segments and a short expiry window, a short run flushes, prunes, archives and expires.
NETWORK_OPTIONS = (
    "--expiry-window-blocks=200",
    "--block-timeout-ms=50",
    "--set=memory_budget_mib=960",
    "--set=log_segment_kib=256",
    "--set=retained_segments=4",
    "--set=archive_after_segments=3",
)
GATEWAY_PORT_OFFSET = 80
LISTEN_PORT_OFFSET = 100
COMMAND_TIMEOUT_S = 240


class Cluster:
    def __init__(self, options: Namespace) -> None:
        self.options = options
        self.output_directory: Path = options.dir
        self.directory: Path = self.output_directory / "cluster"
        self.records: list[Record] = []
        self.orderers = [f"orderer{index + 1}" for index in range(options.orderers)]
        self.peers = [
            f"{member}-peer{index + 1}"
            for member in MEMBERS
            for index in range(options.peers_per_member)
        ]
        self.gateways = [
            f"{member}-gateway{index + 1}"
            for member in MEMBERS
            for index in range({TRADER: options.trader_gateways, BANK: 2}.get(member, 1))
        ]
        self.nodes = self.orderers + self.peers + self.gateways
        self.lying_orderers = [fault.split("=")[0] for fault in options.fault]
        self.grpc_ports: dict[str, int] = {
            node: options.base_port + 2 * index
            for index, node in enumerate(self.orderers + self.peers)
        }
        self.http_ports = {node: port + 1 for node, port in self.grpc_ports.items()} | {
            node: options.base_port + GATEWAY_PORT_OFFSET + index
            for index, node in enumerate(self.gateways)
        }
        # The `wuhollow` that commands use, and that each node's next start uses.
        self.launcher: str = options.upgrade_from or options.wuhollow
        self.node_launchers = dict.fromkeys(self.nodes, self.launcher)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.cut_links: list[tuple[int, int]] = []
        self.link_lock = threading.Lock()

    def list_peers(self, member: str) -> list[str]:
        return [node for node in self.peers if node.startswith(member)]

    def list_gateways(self, member: str) -> list[str]:
        return [node for node in self.gateways if node.startswith(member)]

    def get_node_directory(self, node: str) -> Path:
        if node in self.gateways:
            return self.directory / "organizations" / node.split("-")[0]
        return self.directory / "nodes" / node

    def add_record(self, record: Record) -> Record:
        record.end = time.monotonic()
        self.records.append(record)
        return record

    def try_command(self, *arguments: object) -> Record:
        """Returns a record whose kind is the command's first word."""
        record = Record(str(arguments[0]), time.monotonic(), name=" ".join(map(str, arguments)))
        process = subprocess.run(
            [self.launcher, *map(str, arguments), "--dir", self.directory],
            env=os.environ | {"WUHOLLOW_JAVA_OPTIONS": f"{JVM_OPTIONS} -Xmx1g"},
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_S,
        )
        record.status = process.returncode
        record.body = {"stdout": process.stdout[-2000:], "stderr": process.stderr[-2000:]}
        return record

    def run_command(self, *arguments: object) -> str:
        """Runs a command that must succeed, and returns its output."""
        record = self.try_command(*arguments)
        if record.status:
            raise RuntimeError(f"`{record.name}` exited with {record.status}: {record.body}")
        return str(record.body["stdout"]).strip()

    def create_network(self) -> None:
        hosts_path = self.output_directory / "hosts.txt"
        hosts_path.write_text("127.0.0.1\n")
        self.run_command(
            "cluster",
            "init",
            f"--hosts={hosts_path}",
            f"--orgs={len(MEMBERS)}",
            f"--peers-per-org={self.options.peers_per_member}",
            f"--orderers={len(self.orderers)}",
            f"--ordering={self.options.ordering}",
            f"--base-port={self.options.base_port}",
            *NETWORK_OPTIONS,
        )
        for node, port in self.grpc_ports.items():
            self.change_setting(node, "listen_port", port + LISTEN_PORT_OFFSET)
        self.update_links([], [])
        routes = [f"{port}:{port + LISTEN_PORT_OFFSET}" for port in self.grpc_ports.values()]
        proxy_path = Path(__file__).with_name("proxy.py")
        self.processes["proxy"] = subprocess.Popen(
            [sys.executable, proxy_path, self.output_directory / "links.json", *routes]
        )

    def change_setting(self, node: str, name: str, value: object) -> None:
        path = self.get_node_directory(node) / "node.yaml"
        path.write_text(re.sub(f"(?m)^{name}: .*", f"{name}: {value}", path.read_text()))

    def update_links(self, cut: list[tuple[int, int]], restored: list[tuple[int, int]]) -> None:
        with self.link_lock:
            self.cut_links += cut
            for link in restored:
                self.cut_links.remove(link)
            temporary_path = self.output_directory / "links.tmp"
            temporary_path.write_text(json.dumps(self.cut_links))
            temporary_path.rename(self.output_directory / "links.json")

    def build_node_command(self, node: str) -> list[str]:
        if node in self.lying_orderers:
            return shlex.split(" --fault ".join([self.options.faulty_command, *self.options.fault]))
        if node in self.gateways:
            return [self.node_launchers[node], "gateway", f"--port={self.http_ports[node]}"]
        return [self.node_launchers[node], "peer" if node in self.peers else "orderer"]

    def start_nodes(self, nodes: list[str]) -> None:
        environment = os.environ | {"WUHOLLOW_JAVA_OPTIONS": NODE_JVM_OPTIONS}
        for node in nodes:
            options = ["--dir", str(self.get_node_directory(node)), "--warm-up-s", "0"]
            with open(self.output_directory / f"{node}.log", "a") as log:
                self.processes[node] = subprocess.Popen(
                    self.build_node_command(node) + options, env=environment, stdout=log, stderr=log
                )

    def stop_nodes(self, nodes: list[str], signal_number: int) -> None:
        """Records a violation for a process that has exited by itself."""
        for node in nodes:
            if (exit_code := self.processes[node].poll()) is not None:
                text = f"{node} exited with code {exit_code}"
                self.add_record(Record("unavailable", time.monotonic(), name=text))
            self.processes[node].send_signal(signal_number)
        for node in nodes:
            self.processes[node].wait(COMMAND_TIMEOUT_S)
            del self.processes[node]
