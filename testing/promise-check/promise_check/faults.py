"""Injects faults into a cluster, and repairs them."""

import os
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import NamedTuple

from .cluster import Cluster
from .records import Record

PROCESS_FAULTS = ("kill", "pause", "restart", "partition")
ORDERER_FAULTS = (*PROCESS_FAULTS, "old_disk", "empty_disk")
PEER_FAULTS = (*ORDERER_FAULTS, "partition_from_nodes", "lost_history")
OLD_DISK_AGE_S = 5


class Fault(NamedTuple):
    name: str
    nodes: list[str]
    duration_s: float
    delay_s: float = 0
    outage: str = ""  # `quorum`, or the member that has no endorser during the fault.


@contextmanager
def pause_nodes(cluster: Cluster, nodes: list[str]) -> Iterator[None]:
    processes = [cluster.processes[node] for node in nodes]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
        if process.returncode is None:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    yield
    for process in processes:
        process.send_signal(signal.SIGCONT)


@contextmanager
def partition_nodes(cluster: Cluster, nodes: list[str], others: list[str]) -> Iterator[None]:
    processes = dict(cluster.processes)
    links = [
        (processes[source].pid, cluster.grpc_ports[target])
        for node in nodes
        for other in others
        for source, target in ((node, other), (other, node))
        if other not in nodes and source in processes and target in cluster.grpc_ports
    ]
    cluster.update_links(links, [])
    yield
    cluster.update_links([], links)


@contextmanager
def stop_nodes(cluster: Cluster, nodes: list[str], fault_name: str = "kill") -> Iterator[None]:
    directories = [cluster.get_node_directory(node) for node in nodes]
    if fault_name == "old_disk":
        with pause_nodes(cluster, nodes):  # The copy equals the disk after a crash at this time.
            for directory in directories:
                shutil.copytree(directory / "data", directory / "old_data", symlinks=True)
        time.sleep(OLD_DISK_AGE_S)
    cluster.stop_nodes(nodes, signal.SIGTERM if fault_name == "restart" else signal.SIGKILL)
    for directory in directories:
        if fault_name in ("old_disk", "empty_disk"):
            shutil.rmtree(directory / "data")
        if fault_name == "old_disk":
            (directory / "old_data").rename(directory / "data")
            # As after `restore`: rejoin.md exempts the restored markers of other nodes.
            shutil.rmtree(directory / "data/markers", ignore_errors=True)
        if fault_name == "lost_history":
            shutil.rmtree(directory / "data/history", ignore_errors=True)
    yield
    cluster.start_nodes(nodes)


def begin_fault(cluster: Cluster, fault: Fault) -> AbstractContextManager[None]:
    if fault.name == "pause":
        return pause_nodes(cluster, fault.nodes)
    if fault.name == "partition":
        return partition_nodes(cluster, fault.nodes, cluster.nodes)
    if fault.name == "partition_from_nodes":
        return partition_nodes(cluster, fault.nodes, cluster.orderers + cluster.peers)
    return stop_nodes(cluster, fault.nodes, fault.name)


def inject_fault(cluster: Cluster, fault: Fault) -> None:
    """Records the interval in which all of `fault.nodes` are affected."""
    time.sleep(fault.delay_s)
    with begin_fault(cluster, fault):
        arguments = {"nodes": fault.nodes, "outage": fault.outage}
        record = Record("fault", time.monotonic(), name=fault.name, arguments=arguments)
        time.sleep(fault.duration_s)
        cluster.add_record(record)
