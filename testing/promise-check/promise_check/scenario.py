"""One run: creates a network, starts the clients, injects the faults, and reads the final state."""

import re
import signal
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from random import Random

from .client import Client
from .cluster import Cluster
from .governance import LOAN_PERIODS, find_last_update_height, sign_proposal, submit_proposal
from .ledger import Ledger
from .markers import MIN_MARKER, MarkerScanner, compute_marker_readers
from .network import (
    ACCOUNTS,
    BANK,
    CLERK,
    CONFINED_IDENTITY,
    CORRESPONDENT_ACCOUNT,
    MANAGER,
    MEMBERS,
    OPERATOR,
    TRADER,
    WAREHOUSE,
    format_cents,
)
from .readers import Reader
from .records import Record
from .rounds import Rounds
from .writers import GOODS, Progress, Writer, run_concurrently

WRITER_COUNTS = {
    "contention": 6,
    "correspondent": 3,
    "trade": 4,
    "credit": 1,
    "loan": 4,
    "limits": 2,
}
# An abandoned request is cancelled by its Timeout-Seconds.
DRAIN_TIME_S = 6


class Scenario:
    def __init__(self, options: Namespace) -> None:
        self.options = options
        self.random = Random(options.seed)
        self.cluster = Cluster(options)
        self.client = Client(self.cluster)
        self.progress = Progress()
        self.writer = self.create_writer()
        self.rounds = Rounds(self.client, self.writer, Random(self.random.random()))
        self.executor = ThreadPoolExecutor(max_workers=256)
        self.writing_tasks: list[Future[None]] = []  # These end with `progress.is_writing`.
        self.event_tasks: list[Future[None]] = []
        self.readers: list[Reader] = []

    def record_run(self) -> None:
        """Fills `cluster.records`. A recovery that times out ends the run, as a violation."""
        try:
            self.create_network()
            self.start_clients()
            if self.options.upgrade_from:
                self.run_round(self.rounds.upgrade_network)
                self.prepare_activated_network(find_last_update_height(self.client))
            for name in filter(None, self.options.rounds.split(",")):
                self.run_round(getattr(self.rounds, f"run_{name}_round"))
            time.sleep(self.options.pause_s)
            self.read_final_state()
            self.cluster.stop_nodes(self.cluster.nodes, signal.SIGTERM)
            self.cluster.add_record(self.cluster.try_command("audit"))
            self.scan_files()
        except TimeoutError as error:
            self.cluster.add_record(Record("unavailable", time.monotonic(), name=str(error)))
        finally:
            self.progress.is_writing = self.progress.is_reading = False
            self.cluster.stop_nodes(list(self.cluster.processes), signal.SIGKILL)
            self.executor.shutdown()

    def create_writer(self) -> Writer:
        return Writer(self.client, self.progress, Random(self.random.random()))

    def enroll_identity(self, member: str, identity: str, *options: str) -> None:
        self.cluster.run_command("identity", "enroll", identity, *options, "--as", member)
        self.client.create_token(member, identity)

    def create_network(self) -> None:
        cluster, client = self.cluster, self.client
        cluster.create_network()
        run_concurrently(*(partial(client.create_token, member, "admin") for member in MEMBERS))
        cluster.start_nodes(cluster.nodes)
        client.wait_for_nodes(cluster.nodes)
        roles = "--roles=trader,warehouse,bank,shipper"
        run_concurrently(
            *(partial(self.enroll_identity, name, OPERATOR, roles) for name in MEMBERS)
        )
        for identity in (CLERK, MANAGER):
            self.enroll_identity(TRADER, identity, "--roles=trader")
        commit = client.commit_operation
        commit(WAREHOUSE, "register_site", site=GOODS["site"], location="Ames", license="1")
        for bank, owner, name in ACCOUNTS:
            commit(bank, "open_account", owner=owner, account=name)
        if not self.options.upgrade_from:
            submit_proposal(client, sign_proposal(client, *LOAN_PERIODS))
            self.prepare_activated_network(0)
        for member in MEMBERS:
            amount = self.writer.draw_marker(5000, 9000)
            commit(BANK, "deposit_cash", owner=member, account="main", amount=amount)

    def prepare_activated_network(self, activation_height: int) -> None:
        """Uses what grain version 4 adds. Every gateway knows of the activation by now."""
        client = self.client
        self.cluster.add_record(
            Record("activation", time.monotonic(), body={"height": activation_height})
        )
        client.commit_operation(
            BANK,
            "set_correspondent",
            bank=CORRESPONDENT_ACCOUNT.bank,
            account=CORRESPONDENT_ACCOUNT.account,
            bank_account="main",
            limit=format_cents(20 * MIN_MARKER),
        )
        for identity in (CLERK, MANAGER):
            path = f"/v1/contracts/identity/queries/get_identity?name={identity}"
            node = self.cluster.list_gateways(TRADER)[0]
            answer = client.repeat_request(
                client.send_request, "identity", node, path, min_height=client.max_height
            )
            self.progress.public_keys[identity] = answer.body["result"]["public_key"]
            arguments = self.writer.create_enrollment_arguments(identity)
            client.commit_operation(TRADER, "enroll", **arguments)
        self.enroll_identity(TRADER, CONFINED_IDENTITY, "--customer=F1")
        client.commit_probes()
        self.start_reader(TRADER, CONFINED_IDENTITY)
        self.progress.activation.set()

    def start_reader(self, member: str, identity: str) -> None:
        reader = Reader(self.client, self.progress, Random(self.random.random()), member, identity)
        self.readers.append(reader)
        self.writing_tasks.append(self.executor.submit(reader.repeat_reads))
        self.event_tasks.append(self.executor.submit(reader.consume_events))

    def start_clients(self) -> None:
        for name, count in WRITER_COUNTS.items():
            for _ in range(max(1, round(count * self.options.load))):
                task = self.executor.submit(self.create_writer().repeat_procedure, name)
                self.writing_tasks.append(task)
        for member in MEMBERS:
            self.start_reader(member, "admin")

    def run_round(self, inject_faults: Callable[[], None]) -> None:
        time.sleep(self.options.pause_s)
        for task in self.writing_tasks + self.event_tasks:
            if task.done():
                task.result()  # Raises the client's exception.
        self.save_metrics()
        inject_faults()
        self.client.wait_for_nodes(self.cluster.nodes)
        self.client.commit_probes()

    def save_metrics(self) -> None:
        """Appends the metrics of peers and gateways to a file, which scan_files searches."""
        for node in self.cluster.peers + self.cluster.gateways:
            with self.client.open_connection(node, self.options.recovery_timeout_s) as connection:
                connection.request("GET", "/metrics")
                text = connection.getresponse().read().decode()
            with open(self.cluster.output_directory / "metrics.log", "a") as file:
                file.write(text)
            match = re.search(r"(?m)^wuhollow_collector_proposals_total (\S+)", text)
            arguments = {"collected_count": float(match[1]) if match else 0}
            self.cluster.add_record(Record("metrics", time.monotonic(), arguments=arguments))

    def read_blocks(self, member: str, last_height: int) -> None:
        """Reads the member's share of the blocks."""
        node = self.cluster.list_gateways(member)[0]
        for height in range(1 + MEMBERS.index(member), last_height + 1, len(MEMBERS)):
            self.client.repeat_request(self.client.fetch_block, node, height)

    def read_final_state(self) -> None:
        self.rounds.log_step("read the final state")
        self.progress.is_writing = False
        for task in self.writing_tasks:
            task.result()
        time.sleep(DRAIN_TIME_S)
        self.client.commit_probes()
        height = self.client.max_height
        self.client.wait_for_nodes(self.cluster.nodes, height)
        self.client.wait_until(
            lambda: all(reader.event_height >= height for reader in self.readers),
            lambda: f"events end at {[reader.event_cursor for reader in self.readers]}",
        )
        self.progress.is_reading = False
        for task in self.event_tasks:
            task.result()
        admins = [reader for reader in self.readers if reader.identity == "admin"]
        run_concurrently(*(reader.read_final_state for reader in admins))
        last_height = max(record.height for record in self.cluster.records if record.node)
        run_concurrently(*(partial(self.read_blocks, member, last_height) for member in MEMBERS))
        self.save_metrics()

    def scan_files(self) -> None:
        """Records the markers of every file, with the member whose secrets that file may hold."""
        scanner = MarkerScanner(compute_marker_readers(Ledger(self.cluster.records)))
        readers = {
            self.cluster.get_node_directory(peer) / "data": peer.split("-")[0]
            for peer in self.cluster.peers
        }
        for path in self.cluster.output_directory.rglob("*"):
            if path.is_file() and (markers := scanner.find_markers(path.read_bytes())):
                reader = next((readers[item] for item in path.parents if item in readers), "")
                arguments = {"reader": reader, "markers": sorted(markers)}
                name = str(path.relative_to(self.cluster.output_directory))
                record = Record("file", time.monotonic(), name=name, arguments=arguments)
                self.cluster.add_record(record)
