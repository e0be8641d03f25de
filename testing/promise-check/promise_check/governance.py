"""Proposes, signs and submits configuration updates with the `config` commands."""

from functools import partial
from pathlib import Path

from .client import Client
from .network import BANK, DISPUTE_PERIOD_S, GRACE_PERIOD_S, MEMBERS
from .writers import run_concurrently

LOAN_PERIODS = (
    "limits",
    f"min_grace_period_seconds={GRACE_PERIOD_S}",
    f"min_dispute_period_seconds={DISPUTE_PERIOD_S}",
)


def sign_proposal(client: Client, *change: str, proposers: tuple[str, ...] = (BANK,)) -> Path:
    """Each of `proposers` adds `change` to one proposal, which all members then sign."""
    cluster = client.cluster
    path = cluster.output_directory / f"proposal{next(client.counter)}"
    for proposer in proposers:
        amend = ["--amend"] if path.exists() else []
        cluster.run_command("config", "propose", *change, "--as", proposer, "--out", path, *amend)
    sign = partial(cluster.run_command, "config", "sign", path, "--as")
    run_concurrently(*(partial(sign, member) for member in MEMBERS))
    return path


def submit_proposal(client: Client, path: Path) -> None:
    """Repeats `config submit` until it succeeds."""
    submissions = []

    def has_succeeded() -> bool:
        submissions.append(client.cluster.try_command("config", "submit", path, "--as", BANK))
        return submissions[-1].status == 0

    client.wait_until(has_succeeded, lambda: f"`config submit` fails: {submissions[-1].body}")


def find_last_update_height(client: Client) -> int:
    node, height = client.cluster.gateways[0], client.max_height
    while not client.repeat_request(client.fetch_block, node, height).body["configuration"]:
        height -= 1
    return height
