"""The clients that write. Each method run_NAME_procedure is a short business process with races."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from random import Random

from .client import Call, Client, build_operation
from .markers import MIN_MARKER
from .network import (
    BANK,
    BANK_CUSTOMERS,
    CLERK,
    CONTENDED_ACCOUNT,
    CORRESPONDENT_ACCOUNT,
    DISPUTE_PERIOD_S,
    GRACE_PERIOD_S,
    MANAGER,
    MEMBERS,
    OPERATOR,
    REMOTE_ACCOUNT,
    SECOND_TRADER,
    TRADER,
    WAREHOUSE,
    Account,
    format_cents,
    format_time,
    get_main_account,
)
from .records import Json, Record

GOODS = {"site": "main", "commodity": "corn", "grade": "2"}
RECEIPT_POUNDS = "1000"
# The fraction is a connection that the client closes early.
TIMEOUTS_S = (0.15, 1, 5, 5, 5, 5, 5, 5)


@dataclass
class Progress:
    """What the clients share."""

    is_writing: bool = True
    is_reading: bool = True
    # Set once the functions of grain version 4 and the limited identities can be used.
    activation: threading.Event = field(default_factory=threading.Event)
    calls: list[Call] = field(default_factory=list)
    serials: list[str] = field(default_factory=list)
    loans: list[tuple[str, str]] = field(default_factory=list)  # Names and borrowers.
    credits: list[Json] = field(default_factory=list)  # The arguments of `get_credit`.
    public_keys: dict[str, str] = field(default_factory=dict)  # Of the limited identities.


def run_concurrently(*actions: Callable[[], object]) -> None:
    with ThreadPoolExecutor(len(actions)) as executor:
        futures = [executor.submit(action) for action in actions]
    for future in futures:
        future.result()


class Writer:
    def __init__(self, client: Client, progress: Progress, random: Random) -> None:
        self.client = client
        self.progress = progress
        self.random = random

    def repeat_procedure(self, name: str) -> None:
        while self.progress.is_writing:
            getattr(self, f"run_{name}_procedure")()
            time.sleep(self.random.uniform(0, 0.3))

    def draw_marker(self, low: int = 2, high: int = 9) -> str:
        """Returns an even number of cents, so that two receipts get equal shares of a debt."""
        return format_cents(self.random.randrange(low * MIN_MARKER, high * MIN_MARKER, 2))

    def choose_gateway(self, member: str) -> str:
        return self.random.choice(self.client.cluster.list_gateways(member))

    def settle_call(self, call: Call) -> Record:
        """Sends `call` to random gateways, and sometimes cancels, abandons or repeats it."""
        self.progress.calls.append(call)
        while True:
            timeout_s = self.random.choice(TIMEOUTS_S)
            answer = self.client.send_write(self.choose_gateway(call.member), call, timeout_s)
            draw = self.random.random()
            if answer.outcome and draw < 0.1:
                self.client.send_write(self.choose_gateway(call.member), call)
            if answer.outcome or answer.status in (403, 428) or not self.progress.is_writing:
                return answer
            is_unfunded = answer.body.get("code") == "funds_unavailable"
            if draw < (0.5 if is_unfunded else 0.1):
                return answer
            if draw > 0.85 or is_unfunded:
                self.client.cancel_call(self.choose_gateway(call.member), call)
            time.sleep(self.random.uniform(0, 0.5))

    def submit_operations(self, member: str, *operations: Json) -> bool:
        """Returns whether the operations are known to be committed."""
        needs_admin = operations[0]["function"] in ("decide_dispute", "enroll")
        identity = "admin" if needs_admin else self.random.choice(("admin", OPERATOR))
        call = self.client.create_call(member, *operations, identity=identity)
        return self.progress.is_writing and self.settle_call(call).status == 200

    def submit_operation(self, member: str, function: str, /, **arguments: str) -> bool:
        return self.submit_operations(member, build_operation(function, **arguments))

    def build_payment(self, source: Account, target: Account, amount: str = "") -> Json:
        return build_operation(
            "transfer_cash",
            bank=source.bank,
            account=source.account,
            to=target.owner,
            to_bank=target.bank,
            to_account=target.account,
            amount=amount or self.draw_marker(),
        )

    def build_withdrawal(self, source: Account) -> Json:
        return build_operation(
            "withdraw_cash", bank=source.bank, account=source.account, amount=self.draw_marker()
        )

    def deposit_cash(self, target: Account) -> None:
        arguments = {"owner": target.owner, "account": target.account, "amount": self.draw_marker()}
        self.submit_operation(target.bank, "deposit_cash", **arguments)

    def create_receipt_arguments(self, owner: str) -> Json:
        serial = str(next(self.client.counter))
        self.progress.serials.append(serial)
        return GOODS | {
            "ticket": f"T{serial}",
            "serial": serial,
            "owner": owner,
            "gross": RECEIPT_POUNDS,
        }

    def issue_receipts(self, owner: str, count: int) -> list[str]:
        """Returns the serials of those that are known to be issued."""
        receipts = [self.create_receipt_arguments(owner) for _ in range(count)]
        return [
            receipt["serial"]
            for receipt in receipts
            if self.submit_operation(WAREHOUSE, "issue_receipt", **receipt)
        ]

    def redeem_receipts(self, serials: list[str], *possible_holders: str) -> None:
        """Keeps the reports short. A wrong guess of the holder is a rejection."""
        for serial in serials:
            for holder in possible_holders:
                title = {"warehouse": WAREHOUSE, "serial": serial}
                if self.submit_operation(holder, "redeem_receipt", **title):
                    break

    def run_contention_procedure(self) -> None:
        """The owner's gateways and the bank's debit one nearly empty account."""
        source, draw = CONTENDED_ACCOUNT, self.random.random()
        payee = get_main_account(self.random.choice(MEMBERS))
        if draw < 0.4:
            self.deposit_cash(source)
        elif draw < 0.6 or not self.progress.activation.is_set():
            self.submit_operations(TRADER, self.build_withdrawal(source))
        elif draw < 0.8:
            self.submit_operations(TRADER, self.build_payment(source, payee))
        elif draw < 0.88:
            funding = self.build_payment(get_main_account(TRADER), source)
            operations = [funding, self.build_payment(source, payee)]
            self.submit_operations(TRADER, *self.random.sample(operations, 2))
        elif draw < 0.98:
            name = f"W{next(self.client.counter)}"
            arguments = self.build_withdrawal(source)["arguments"]
            if self.submit_operation(TRADER, "request_withdrawal", withdrawal=name, **arguments):
                self.submit_operation(BANK, "confirm_withdrawal", owner=TRADER, withdrawal=name)
        else:
            for function in ("freeze_account", "unfreeze_account", "unfreeze_account"):
                self.submit_operation(BANK, function, owner=TRADER, account=source.account)

    def run_correspondent_procedure(self) -> None:
        """Several members debit a nearly empty account that they cannot read."""
        if self.random.random() < 0.4 or not self.progress.activation.is_set():
            self.deposit_cash(CORRESPONDENT_ACCOUNT)
        else:
            source = get_main_account(self.random.choice(BANK_CUSTOMERS))
            self.submit_operations(source.owner, self.build_payment(source, REMOTE_ACCOUNT))

    def run_trade_procedure(self) -> None:
        """A settlement, or a deal of two and a payment, races with the seller's transfer."""
        seller, buyer, rival = self.random.sample(BANK_CUSTOMERS, 3)
        is_deal = self.progress.activation.is_set() and self.random.random() < 0.6
        is_contended = buyer == TRADER and self.random.random() < 0.5
        source = CONTENDED_ACCOUNT if is_contended else get_main_account(buyer)
        serials, operations = self.issue_receipts(seller, 2 if is_deal else 1), []
        for serial in serials:
            terms = {"warehouse": WAREHOUSE, "serial": serial, "bank": BANK}
            terms["price"] = self.draw_marker()
            self.submit_operation(seller, "offer_trade", buyer=buyer, account="main", **terms)
            terms |= GOODS | {"quantity": RECEIPT_POUNDS, "unit": "lb", "account": source.account}
            operations.append(build_operation("settle_trade", **terms))
        if not serials:
            return
        if is_deal:
            operations.append(self.build_payment(source, get_main_account(rival)))
        settle = partial(self.submit_operations, buyer, *operations)
        transfer = build_operation(
            "transfer_receipt", warehouse=WAREHOUSE, serial=serials[-1], to=rival
        )
        rivals = [[], [settle], [partial(self.submit_operations, seller, transfer)]]
        run_concurrently(settle, *self.random.choice(rivals))
        self.redeem_receipts(serials, buyer, seller, rival)

    def run_credit_procedure(self) -> None:
        """Two decisions race to honor one letter of credit."""
        applicant, beneficiary = self.random.sample(BANK_CUSTOMERS, 2)
        name = f"C{next(self.client.counter)}"
        parties = {"credit": name, "applicant": applicant, "beneficiary": beneficiary}
        self.progress.credits.append(parties | {"bank": BANK})
        common = {"bank": BANK, "credit": name, "account": "main"}
        terms = common | {
            "beneficiary": beneficiary,
            "amount": self.draw_marker(),
            "commodity": GOODS["commodity"],
            "quantity": RECEIPT_POUNDS,
            "expires": format_time(time.time() + 86400),
        }
        for serial in self.issue_receipts(beneficiary, 1):
            self.submit_operation(applicant, "request_credit", **terms)
            self.submit_operation(BANK, "open_credit", **parties)
            title = {"warehouse": WAREHOUSE, "serial": serial}
            self.submit_operation(beneficiary, "present_documents", **common, **title)
            honor = partial(
                self.submit_operation, BANK, "decide_credit", credit=name, decision="honor"
            )
            run_concurrently(honor, honor)
            self.redeem_receipts([serial], applicant, beneficiary)

    def create_loan_terms(self, borrower: str, serials: list[str], maturity_s: float) -> Json:
        name = f"L{next(self.client.counter)}"
        self.progress.loans.append((name, borrower))
        return {
            "bank": BANK,
            "loan": name,
            "account": "main",
            "receipts": ",".join(f"{WAREHOUSE}/{serial}" for serial in serials),
            "principal": self.draw_marker(6, 9),
            "interest": self.draw_marker(2, 3),
            "maturity": format_time(maturity_s),
        }

    def run_loan_procedure(self) -> None:
        """Repayments, a dispute and its votes race with enforcements around the deadlines."""
        borrower, arbiter = self.random.sample((TRADER, SECOND_TRADER), 2)
        if not (serials := self.issue_receipts(borrower, 2)):
            return
        maturity_s = time.time() + self.random.choice((6, 9, 14))
        terms = self.create_loan_terms(borrower, serials, maturity_s)
        terms |= {"arbiter": arbiter} if self.progress.activation.is_set() else {}
        name = terms["loan"]
        if self.submit_operation(borrower, "request_loan", **terms) and self.submit_operation(
            BANK, "open_loan", borrower=borrower, loan=name, bank_account="main"
        ):
            end_s = maturity_s + GRACE_PERIOD_S + DISPUTE_PERIOD_S + 2
            run_concurrently(
                partial(self.act_as_borrower, name, borrower, end_s),
                partial(self.act_as_lender, name, maturity_s - 1, end_s),
            )
        self.redeem_receipts(serials, borrower, BANK)

    def act_as_borrower(self, name: str, borrower: str, end_s: float) -> None:
        loan = {"bank": BANK, "loan": name}
        repay = partial(self.submit_operation, borrower, "repay_loan", **loan)
        vote = {"borrower": borrower, **loan}
        while time.time() < end_s and self.progress.is_writing:
            time.sleep(self.random.uniform(0, 3))
            draw = self.random.random()
            if draw < 0.08 and repay():
                return
            if draw < 0.25:
                repay(amount=self.draw_marker(2, 3))
            elif not self.progress.activation.is_set():
                continue
            elif draw < 0.35:
                repay(release="1")
            elif draw < 0.65:
                self.submit_operation(borrower, "dispute_loan", **loan)
            else:
                vote["decision"] = self.random.choice(("bar", "bar", "lift", "release"))
                run_concurrently(
                    *(
                        partial(self.submit_operation, member, "decide_dispute", **vote)
                        for member in self.random.sample(MEMBERS, self.random.choice((1, 3)))
                    )
                )

    def act_as_lender(self, name: str, start_s: float, end_s: float) -> None:
        while time.time() < end_s and self.progress.is_writing:
            time.sleep(self.random.uniform(0.5, 3))
            if time.time() > start_s and self.submit_operation(BANK, "enforce_loan", loan=name):
                return

    def create_enrollment_arguments(self, identity: str) -> Json:
        functions = self.random.choice(("transfer_cash", "transfer_cash,withdraw_cash"))
        limits = f"functions={functions} amount_limit={self.draw_marker(6, 12)}"
        return {
            "name": identity,
            "public_key": self.progress.public_keys[identity],
            "roles": "trader",
            "limits": f"{limits} approval_above={self.draw_marker(3, 5)}",
        }

    def change_limits(self, identity: str) -> None:
        self.submit_operation(TRADER, "enroll", **self.create_enrollment_arguments(identity))

    def decide_request(self, decision: str, identity: str, answer: Record) -> None:
        time.sleep(self.random.uniform(0, 0.3))
        approval_id = answer.body["approval_id"]
        path = f"/v1/approvals/{approval_id}/{decision}"
        fields: Json = {"name": approval_id, "identity": identity, "key": answer.key}
        self.client.send_request(decision, self.choose_gateway(TRADER), path, {}, **fields)

    def run_limits_procedure(self) -> None:
        """A limited identity pays. Approvals, a decline, a repeat and new limits then race."""
        if not self.progress.activation.is_set():
            return
        source = get_main_account(TRADER)
        payees = [get_main_account(member) for member in MEMBERS if member != TRADER]
        payments = [
            self.build_payment(source, payee, self.draw_marker(2, 7))
            for payee in self.random.sample(payees, 2)
        ]
        operations = self.random.choice(
            [payments[:1], payments[:1], payments, [self.build_withdrawal(source)]]
        )
        call = self.client.create_call(TRADER, *operations, identity=CLERK)
        answer = self.settle_call(call)
        if answer.status == 428 and self.random.random() < 0.2:
            self.change_limits(CLERK)
            self.decide_request("approve", "admin", answer)
        elif answer.status == 428:
            actions: list[Callable[[], object]] = [
                partial(self.decide_request, "approve", identity, answer)
                for identity in ("admin", MANAGER, OPERATOR, CLERK)
            ]
            actions += [
                partial(self.decide_request, "decline", MANAGER, answer),
                partial(self.settle_call, call),
                partial(self.change_limits, self.random.choice((CLERK, MANAGER))),
            ]
            run_concurrently(*self.random.sample(actions, 3))
