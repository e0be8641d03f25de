"""The seeded fault schedule. Lost orderer disks stay within the rule of rejoin.md."""

import itertools
import time
from collections.abc import Callable
from functools import partial
from random import Random

from .client import Client
from .faults import (
    ORDERER_FAULTS,
    PEER_FAULTS,
    PROCESS_FAULTS,
    Fault,
    inject_fault,
    stop_nodes,
)
from .governance import LOAN_PERIODS, sign_proposal, submit_proposal
from .network import BANK, GRACE_PERIOD_S, MEMBERS, OPERATOR, SECOND_TRADER, TRADER, WAREHOUSE
from .records import Json
from .writers import Writer, run_concurrently

DEFAULT_ROUNDS = (
    "mixed,bank_failover,collector,quorum,mixed,loan_parties,stale_peer,snapshot,"
    "stale_authority,key_rotation,member_outage,erased_member,mixed,all_nodes"
)


class Rounds:
    """Each method run_NAME_round injects faults, after which every node runs again."""

    def __init__(self, client: Client, writer: Writer, random: Random) -> None:
        self.client = client
        self.cluster = client.cluster
        self.writer = writer
        self.random = random
        self.orderer_faults, self.peer_faults, self.process_faults = (
            itertools.cycle(random.sample(names, len(names)))
            for names in (ORDERER_FAULTS, PEER_FAULTS, PROCESS_FAULTS)
        )
        divisor = 3 if self.cluster.options.ordering == "bft" else 2
        self.tolerated_count = (len(self.cluster.orderers) - 1) // divisor

    def log_step(self, text: str) -> None:
        clock = f"{time.strftime('%T')} ({time.monotonic():.0f})"
        print(f"{clock}, height {self.client.max_height}: {text}", flush=True)

    def inject_faults(self, *faults: Fault, action: Callable[[], object] = lambda: None) -> None:
        self.log_step("; ".join(f"{fault.name} {','.join(fault.nodes)}" for fault in faults))
        run_concurrently(action, *(partial(inject_fault, self.cluster, fault) for fault in faults))

    def draw_fault(self, name: str, node: str) -> Fault:
        max_duration_s = 9 if name.startswith(("pause", "partition")) else 3
        duration_s = self.random.uniform(0.5, max_duration_s)
        return Fault(name, [node], duration_s, self.random.uniform(0, 2))

    def choose_orderers(self, count: int) -> list[str]:
        """Returns correct orderers, which usually include the leader."""
        orderers = [
            node for node in self.cluster.orderers if node not in self.cluster.lying_orderers
        ]
        self.random.shuffle(orderers)
        if self.random.random() < 0.7:
            orderers.sort(key=lambda node: not self.client.fetch_status(node).body.get("leader"))
        return orderers[:count]

    def draw_orderer_faults(self, *names: str) -> list[Fault]:
        """Returns a fault for each of `names`, as far as the plugin tolerates."""
        count = self.tolerated_count - len(self.cluster.lying_orderers)
        return list(map(self.draw_fault, names, self.choose_orderers(count)))

    def choose_peer(self, member: str) -> str:
        return self.random.choice(self.cluster.list_peers(member))

    def run_mixed_round(self) -> None:
        # Only one orderer at a time loses its disk.
        names = next(self.orderer_faults), next(self.process_faults), next(self.process_faults)
        faults = self.draw_orderer_faults(*names)
        for member in self.random.sample(MEMBERS, 3):
            faults.append(self.draw_fault(next(self.peer_faults), self.choose_peer(member)))
        gateway = self.random.choice(self.cluster.gateways)
        self.inject_faults(*faults, self.draw_fault(next(self.process_faults), gateway))

    def fail_peers_in_turn(self, member: str) -> None:
        for peer in self.cluster.list_peers(member) * 2:
            name = self.random.choice(("kill", "pause", "pause", "partition_from_nodes"))
            # With a slow leader, endorsed transactions are in flight while their peer fails.
            self.inject_faults(self.draw_fault(name, peer), *self.draw_orderer_faults("pause"))
            self.client.wait_for_nodes([peer])

    def run_bank_failover_round(self) -> None:
        """Moves the debits, and thus their reservations, between the bank's peers."""
        self.fail_peers_in_turn(BANK)

    def run_collector_round(self) -> None:
        self.fail_peers_in_turn(TRADER)

    def run_quorum_round(self) -> None:
        name = self.random.choice(("kill", "pause"))
        orderers = self.choose_orderers(self.tolerated_count + 1)
        others = self.random.sample(self.cluster.peers + self.cluster.gateways, 2)
        self.inject_faults(Fault(name, orderers, 8, outage="quorum"), Fault("kill", others, 0, 1))

    def run_stale_peer_round(self) -> None:
        """One peer loses the other nodes but keeps its clients, and then its siblings fail."""
        for member in (BANK, TRADER):
            peers = self.cluster.list_peers(member)
            self.random.shuffle(peers)
            self.inject_faults(
                Fault("partition_from_nodes", peers[:1], 12), Fault("kill", peers[1:], 4, 4)
            )
            self.client.wait_for_nodes(peers)

    def use_token_across_revocation(self, name: str) -> None:
        """Cancels unused keys with the token `name` at each gateway, until all refuse the token."""
        token_id = self.client.tokens[TRADER, name].split("_")[1]

        def use_token(node: str) -> None:
            def is_refused() -> bool:
                key = self.client.create_call(TRADER).key
                path = f"/v1/references/cancel?key={key}"
                fields: Json = {"name": token_id, "identity": name, "key": key}
                return self.client.send_request("token_use", node, path, {}, **fields).status == 401

            self.client.wait_until(is_refused, lambda: f"{node} accepts the token {token_id}")

        def revoke_token() -> None:
            # With --foreign, the gateways on this directory learn of it only from the ledger.
            arguments = "token", "revoke", "--foreign", token_id, "--as", TRADER
            self.client.wait_until(
                lambda: self.cluster.try_command(*arguments).status == 0,
                lambda: f"the token {token_id} is not revoked",
            )

        gateways = self.cluster.list_gateways(TRADER)
        run_concurrently(revoke_token, *(partial(use_token, node) for node in gateways))

    def run_stale_authority_round(self) -> None:
        """Each peer of the trader in turn misses a token's revocation, and the clerk's new limits."""
        for peer in self.cluster.list_peers(TRADER):
            name = f"{OPERATOR}-at-{peer}"
            token = self.cluster.run_command("token", "create", OPERATOR, "--as", TRADER)
            self.client.tokens[TRADER, name] = token
            self.inject_faults(
                Fault("partition_from_nodes", [peer], 15),
                action=partial(self.use_token_across_revocation, name),
            )
            self.client.wait_for_nodes([peer])

    def run_snapshot_round(self) -> None:
        """Two erased peers return by a snapshot, and their members then rely on them alone."""
        peers = [self.choose_peer(BANK), self.choose_peer(TRADER)]
        for peer in peers:
            self.cluster.change_setting(peer, "catch_up_mode", "snapshot")
        self.inject_faults(Fault("empty_disk", peers, 10))
        self.client.wait_for_nodes(peers)
        for peer in peers:
            self.cluster.change_setting(peer, "catch_up_mode", "auto")
        siblings = self.cluster.list_peers(BANK) + self.cluster.list_peers(TRADER)
        self.inject_faults(Fault("kill", [node for node in siblings if node not in peers], 8))

    def run_member_outage_round(self) -> None:
        name = self.random.choice(("kill", "pause", "old_disk"))
        member = self.random.choice((BANK, TRADER, WAREHOUSE))
        self.inject_faults(Fault(name, self.cluster.list_peers(member), 5, outage=member))

    def run_erased_member_round(self) -> None:
        """A member loses the data of all its peers, and keeps only its keys."""
        member = self.random.choice((BANK, TRADER))
        self.inject_faults(Fault("empty_disk", self.cluster.list_peers(member), 2, outage=member))

    def run_all_nodes_round(self) -> None:
        nodes = self.cluster.orderers + self.cluster.peers
        self.inject_faults(Fault("kill", nodes, 1, outage="quorum"))

    def submit_under_faults(self, *change: str, proposers: tuple[str, ...] = (BANK,)) -> None:
        self.client.wait_for_nodes(self.cluster.nodes)
        path = sign_proposal(self.client, *change, proposers=proposers)
        self.log_step(f"config propose {' '.join(change)}")
        self.inject_faults(
            self.draw_fault("kill", self.choose_peer(self.random.choice((BANK, TRADER)))),
            self.draw_fault("partition", self.random.choice(self.cluster.gateways)),
            *self.draw_orderer_faults("kill"),
            action=partial(submit_proposal, self.client, path),
        )

    def run_key_rotation_round(self) -> None:
        self.submit_under_faults("rotate-keys", "--encryption", proposers=(BANK, TRADER))

    def open_loan(self, duration_s: float) -> tuple[str, float]:
        """Returns the name and maturity of a new loan of SECOND_TRADER."""
        commit = self.client.commit_operation
        receipt = self.writer.create_receipt_arguments(SECOND_TRADER)
        commit(WAREHOUSE, "issue_receipt", **receipt)
        maturity_s = time.time() + duration_s
        terms = self.writer.create_loan_terms(SECOND_TRADER, [receipt["serial"]], maturity_s)
        commit(SECOND_TRADER, "request_loan", **terms)
        commit(BANK, "open_loan", borrower=SECOND_TRADER, loan=terms["loan"], bank_account="main")
        return terms["loan"], maturity_s

    def run_loan_parties_round(self) -> None:
        """A borrower disputes without the bank's peers, and the bank enforces without its."""
        disputed_name, _ = self.open_loan(3600)
        enforced_name, maturity_s = self.open_loan(25)
        self.log_step(f"dispute {disputed_name} without the bank")
        with stop_nodes(self.cluster, self.cluster.list_peers(BANK)):
            self.client.commit_operation(
                SECOND_TRADER, "dispute_loan", bank=BANK, loan=disputed_name
            )
        time.sleep(max(0, maturity_s + GRACE_PERIOD_S + 1 - time.time()))
        self.log_step(f"enforce {enforced_name} without the borrower")
        with stop_nodes(self.cluster, self.cluster.list_peers(SECOND_TRADER)):
            self.client.commit_operation(BANK, "enforce_loan", loan=enforced_name)

    def install_release(self, member: str, launcher: str) -> None:
        """Restarts the member's nodes one at a time, and then its gateways."""
        self.log_step(f"install {launcher} at {member}")
        orderers = self.cluster.orderers[MEMBERS.index(member) :: len(MEMBERS)]
        batches = [[node] for node in orderers + self.cluster.list_peers(member)]
        for nodes in [*batches, self.cluster.list_gateways(member)]:
            self.cluster.node_launchers |= dict.fromkeys(nodes, launcher)
            inject_fault(self.cluster, Fault(self.random.choice(("restart", "kill")), nodes, 0))
            self.client.wait_for_nodes(nodes)

    def upgrade_network(self) -> None:
        """Follows upgrade.md, with faults while both releases run and at each activation."""
        options = self.cluster.options
        members = self.random.sample(MEMBERS, len(MEMBERS))
        for member in members[:3]:
            self.install_release(member, options.wuhollow)
        self.run_mixed_round()
        self.client.wait_for_nodes(self.cluster.nodes)
        self.install_release(members[0], options.upgrade_from)
        for member in [*members[3:], members[0]]:
            self.install_release(member, options.wuhollow)
        self.cluster.launcher = options.wuhollow
        self.submit_under_faults("upgrade")
        self.submit_under_faults("rotate-keys", "--encryption", proposers=MEMBERS)
        self.submit_under_faults(*LOAN_PERIODS)
        self.submit_under_faults("upgrade")
