"""A sequential model of the contract functions that the workload calls, written from the manual."""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Any

from .network import (
    CORRESPONDENT_ACCOUNT,
    DISPUTE_PERIOD_S,
    GRACE_PERIOD_S,
    MAJORITY,
    WAREHOUSE,
    Account,
    get_main_account,
    parse_cents,
    parse_time,
)
from .records import Json, Position

EARLIER_DISPUTE_PERIOD_S = 14 * 86400


class Rejection(Exception):
    """The manual forbids the operation. `promise` names the check that reports its commit."""

    def __init__(self, promise: str, reason: str) -> None:
        super().__init__(reason)
        self.promise = promise


@dataclass(frozen=True)
class Amount:
    cents: int
    readers: frozenset[str]
    is_secret: bool  # False if it dates from before the activation; others may then read it too.


@dataclass(frozen=True)
class Posting:
    account: Account
    amount: Amount  # Negative for a debit.
    balance: int


@dataclass(frozen=True)
class Offer:
    buyer: str
    price: Amount


@dataclass(frozen=True)
class Receipt:
    holder: str
    status: str = "live"
    offer: Offer | None = None


@dataclass(frozen=True)
class Loan:
    borrower: str
    principal: Amount
    debt: int
    serials: tuple[str, ...]  # The receipts whose shares are unpaid, all of one weight.
    share: int
    maturity_s: float
    arbiter: str
    status: str = "requested"
    repaid: int = 0
    grace_end_s: float = 0
    dispute_end_s: float = 0
    dispute: str = ""  # Empty, pending, barred, lifted or released.
    votes: frozenset[tuple[str, str]] = frozenset()

    @property
    def pledged_serials(self) -> tuple[str, ...]:
        """A majority's release frees the receipts, but leaves their shares of the debt."""
        return () if self.dispute == "released" else self.serials


@dataclass(frozen=True)
class Credit:
    applicant: str
    beneficiary: str
    amount: Amount
    status: str = "requested"
    serial: str = ""


@dataclass(frozen=True)
class Limits:
    enrollment: Position
    functions: tuple[str, ...] | None
    amount_limit: float
    approval_above: float


NO_LIMITS = Limits((0, 0), None, float("inf"), float("inf"))


class Store:
    """Every value that each key has had. A key is a pair of a record type and a name."""

    def __init__(self) -> None:
        self.versions: dict[str, dict[Any, list[tuple[Position, Any]]]] = defaultdict(dict)

    def get_value(self, record_type: str, name: object, position: Position) -> Any:
        versions = self.versions[record_type].get(name, [])
        index = bisect_right(versions, position, key=lambda version: version[0])
        return versions[index - 1][1] if index else None

    def put_value(self, record_type: str, name: object, position: Position, value: object) -> None:
        self.versions[record_type].setdefault(name, []).append((position, value))


def require(condition: object, promise: str, reason: str) -> None:
    if not condition:
        raise Rejection(promise, reason)


class Transaction:
    """Runs operations on the state at `position`, and collects their effects."""

    def __init__(self, store: Store, position: Position, time_s: float, is_activated: bool) -> None:
        self.store = store
        self.position = position
        self.time_s = time_s
        self.is_activated = is_activated  # Whether version 4 of the grain contract is in force.
        self.caller = ""
        self.changes: dict[tuple[str, Any], Any] = {}
        self.postings: list[Posting] = []
        self.secret_arguments: list[dict[str, Amount]] = []  # By operation.
        self.is_rejection_allowed = False  # The manual permits both outcomes.

    def get_value(self, record_type: str, name: object) -> Any:
        if (record_type, name) in self.changes:
            return self.changes[record_type, name]
        return self.store.get_value(record_type, name, self.position)

    def run_operations(self, caller: str, operations: list[Json]) -> None:
        self.caller = caller
        for operation in operations:
            self.secret_arguments.append({})
            getattr(self, f"run_{operation['function']}")(operation["arguments"])

    def commit_changes(self) -> None:
        for (record_type, name), value in self.changes.items():
            self.store.put_value(record_type, name, self.position, value)

    def read_amount(self, arguments: Json, name: str, *readers: str) -> Amount:
        members = frozenset((self.caller, *readers))
        amount = Amount(parse_cents(arguments[name]), members, self.is_activated)
        self.secret_arguments[-1][name] = amount
        return amount

    def require_period(self, start_s: float, end_s: float, reason: str) -> None:
        self.is_rejection_allowed |= self.time_s in (start_s, end_s)
        require(start_s <= self.time_s <= end_s, "loans", reason)

    def post_amount(self, account: Account, amount: Amount) -> None:
        balance = self.get_value("balance", account)
        require(balance is not None, "validity", f"{account} does not exist")
        balance += amount.cents
        require(balance >= 0, "overdrafts", f"the balance of {account} would be {balance}")
        self.changes["balance", account] = balance
        self.postings.append(Posting(account, amount, balance))

    def debit_account(self, account: Account, amount: Amount, ignores_freeze: bool = False) -> None:
        is_frozen = self.get_value("freeze", account)
        require(ignores_freeze or not is_frozen, "validity", f"{account} is frozen")
        self.post_amount(account, replace(amount, cents=-amount.cents))

    def get_own_receipt(self, serial: str, holder: str) -> Receipt:
        receipt: Receipt | None = self.get_value("receipt", serial)
        if receipt is None or receipt.holder != holder or receipt.status != "live":
            raise Rejection("validity", f"{holder} cannot use receipt {serial}: {receipt}")
        return receipt

    def get_loan(self, name: str, status: str) -> Loan:
        loan: Loan | None = self.get_value("loan", name)
        if loan is None or loan.status != status:
            raise Rejection("loans", f"loan {name} is not {status}: {loan}")
        return loan

    def release_collateral(self, loan: Loan, count: int, holder: str) -> Loan:
        for serial in loan.pledged_serials[:count]:
            self.changes["receipt", serial] = Receipt(holder)
        return replace(loan, serials=loan.serials[count:])

    def run_register_site(self, arguments: Json) -> None:
        name = self.caller, arguments["site"]
        require(not self.get_value("site", name), "validity", f"site {name} exists")
        self.changes["site", name] = True

    def run_open_account(self, arguments: Json) -> None:
        account = Account(self.caller, arguments["owner"], arguments["account"])
        require(self.get_value("balance", account) is None, "validity", f"{account} exists")
        self.changes["balance", account] = 0

    def run_set_correspondent(self, arguments: Json) -> None:
        """The workload sets one correspondent, with a limit above all its payments."""

    def run_freeze_account(self, arguments: Json) -> None:
        self.change_freeze(arguments, True)

    def run_unfreeze_account(self, arguments: Json) -> None:
        self.change_freeze(arguments, False)

    def change_freeze(self, arguments: Json, is_frozen: bool) -> None:
        account = Account(self.caller, arguments["owner"], arguments["account"])
        was_frozen = bool(self.get_value("freeze", account))
        require(was_frozen != is_frozen, "validity", f"{account} has frozen={was_frozen}")
        self.changes["freeze", account] = is_frozen

    def run_deposit_cash(self, arguments: Json) -> None:
        account = Account(self.caller, arguments["owner"], arguments["account"])
        self.post_amount(account, self.read_amount(arguments, "amount", account.owner))

    def run_withdraw_cash(self, arguments: Json) -> None:
        account = Account(arguments["bank"], self.caller, arguments["account"])
        self.debit_account(account, self.read_amount(arguments, "amount", account.bank))

    def run_request_withdrawal(self, arguments: Json) -> None:
        account = Account(arguments["bank"], self.caller, arguments["account"])
        amount = self.read_amount(arguments, "amount", account.bank)
        self.is_rejection_allowed |= bool(self.get_value("freeze", account))
        self.changes["withdrawal", arguments["withdrawal"]] = account, amount

    def run_confirm_withdrawal(self, arguments: Json) -> None:
        request = self.get_value("withdrawal", arguments["withdrawal"])
        require(request, "validity", f"withdrawal {arguments['withdrawal']} is not requested")
        self.debit_account(*request)
        self.changes["withdrawal", arguments["withdrawal"]] = None

    def run_transfer_cash(self, arguments: Json) -> None:
        source = Account(arguments["bank"], self.caller, arguments["account"])
        target_bank = arguments.get("to_bank", source.bank)
        target = Account(target_bank, arguments["to"], arguments["to_account"])
        amount = self.read_amount(arguments, "amount", source.bank, target.bank, target.owner)
        self.debit_account(source, amount)
        if target.bank != source.bank:
            self.post_amount(get_main_account(source.bank), amount)
            self.debit_account(CORRESPONDENT_ACCOUNT, amount)
        self.post_amount(target, amount)

    def run_issue_receipt(self, arguments: Json) -> None:
        serial = arguments["serial"]
        is_new = self.caller == WAREHOUSE and not self.get_value("receipt", serial)
        require(is_new, "validity", f"{self.caller} cannot issue receipt {serial}")
        self.changes["receipt", serial] = Receipt(arguments["owner"])

    def run_transfer_receipt(self, arguments: Json) -> None:
        self.get_own_receipt(arguments["serial"], self.caller)
        self.changes["receipt", arguments["serial"]] = Receipt(arguments["to"])

    def run_redeem_receipt(self, arguments: Json) -> None:
        self.get_own_receipt(arguments["serial"], self.caller)
        self.changes["receipt", arguments["serial"]] = Receipt(self.caller, "redeemed")

    def run_offer_trade(self, arguments: Json) -> None:
        receipt = self.get_own_receipt(arguments["serial"], self.caller)
        offer = Offer(arguments["buyer"], self.read_amount(arguments, "price", arguments["buyer"]))
        self.changes["receipt", arguments["serial"]] = replace(receipt, offer=offer)

    def run_settle_trade(self, arguments: Json) -> None:
        receipt = self.get_value("receipt", arguments["serial"])
        offer = receipt and receipt.offer
        require(offer and offer.buyer == self.caller, "validity", f"no offer: {receipt}")
        source = Account(arguments["bank"], self.caller, arguments["account"])
        price = self.read_amount(arguments, "price", receipt.holder, source.bank)
        require(price.cents == offer.price.cents, "validity", f"the price differs from {offer}")
        self.debit_account(source, price)
        self.post_amount(get_main_account(receipt.holder), price)
        self.changes["receipt", arguments["serial"]] = Receipt(self.caller)

    def run_request_loan(self, arguments: Json) -> None:
        require(not self.get_value("loan", arguments["loan"]), "loans", "the name is used")
        maturity_s = parse_time(arguments["maturity"])
        self.is_rejection_allowed |= maturity_s <= self.time_s
        serials = tuple(name.split("/")[1] for name in arguments["receipts"].split(","))
        for serial in serials:
            self.get_own_receipt(serial, self.caller)
        principal = self.read_amount(arguments, "principal", arguments["bank"])
        debt = principal.cents + self.read_amount(arguments, "interest", arguments["bank"]).cents
        # A loan of an earlier version has no shares: only the whole debt frees a receipt.
        share = debt // len(serials) if self.is_activated else 0
        arbiter = arguments.get("arbiter", "")
        self.changes["loan", arguments["loan"]] = Loan(
            self.caller, principal, debt, serials, share, maturity_s, arbiter
        )

    def run_open_loan(self, arguments: Json) -> None:
        loan = self.get_loan(arguments["loan"], "requested")
        # A request lapses at a time that depends on its caller's clock.
        self.is_rejection_allowed = True
        self.require_period(0, loan.maturity_s, "the request has lapsed")
        for serial in loan.serials:
            self.get_own_receipt(serial, loan.borrower)
            self.changes["receipt", serial] = Receipt(loan.borrower, "pledged")
        self.debit_account(get_main_account(self.caller), loan.principal)
        self.post_amount(get_main_account(loan.borrower), loan.principal)
        grace_end_s = loan.maturity_s + (GRACE_PERIOD_S if self.is_activated else 0)
        dispute_period_s = DISPUTE_PERIOD_S if self.is_activated else EARLIER_DISPUTE_PERIOD_S
        self.changes["loan", arguments["loan"]] = replace(
            loan,
            status="open",
            grace_end_s=grace_end_s,
            dispute_end_s=grace_end_s + dispute_period_s,
        )

    def run_repay_loan(self, arguments: Json) -> None:
        loan = self.get_loan(arguments["loan"], "open")

        def get_release_amount(count: int) -> int:
            return loan.debt - loan.repaid - loan.share * (len(loan.serials) - count)

        default_count = 0 if "amount" in arguments else len(loan.serials)
        count = int(arguments.get("release", default_count))
        require(count <= len(loan.serials), "loans", f"release={count} exceeds the receipts")
        cents = get_release_amount(count)
        if "amount" in arguments:
            cents = parse_cents(arguments["amount"])
            self.secret_arguments[-1]["amount"] = replace(loan.principal, cents=cents)
            # The workload passes `amount` only without `release`.
            limit = get_release_amount(1)
            require(cents < limit, "loans", f"amount={cents} is not below {limit}")
        amount = replace(loan.principal, cents=cents)
        self.debit_account(get_main_account(loan.borrower), amount, ignores_freeze=True)
        self.post_amount(get_main_account(arguments["bank"]), amount)
        loan = self.release_collateral(loan, count, loan.borrower)
        repaid = loan.repaid + cents
        status = "repaid" if repaid == loan.debt else "open"
        self.changes["loan", arguments["loan"]] = replace(loan, repaid=repaid, status=status)

    def run_enforce_loan(self, arguments: Json) -> None:
        loan = self.get_loan(arguments["loan"], "open")
        require(loan.dispute not in ("barred", "released"), "loans", f"it is {loan.dispute}")
        start_s = loan.dispute_end_s if loan.dispute else loan.grace_end_s
        self.require_period(start_s, float("inf"), f"it can be enforced from {start_s} on")
        loan = self.release_collateral(loan, len(loan.serials), self.caller)
        self.changes["loan", arguments["loan"]] = replace(loan, status="enforced")

    def run_dispute_loan(self, arguments: Json) -> None:
        loan = self.get_loan(arguments["loan"], "open")
        require(not loan.dispute, "loans", "it is disputed already")
        self.require_period(0, loan.dispute_end_s, "the dispute period has ended")
        self.changes["loan", arguments["loan"]] = replace(loan, dispute="pending")

    def run_decide_dispute(self, arguments: Json) -> None:
        loan, decision = self.get_loan(arguments["loan"], "open"), arguments["decision"]
        require(loan.dispute not in ("lifted", "released"), "loans", f"it is {loan.dispute}")
        if loan.dispute != "barred" and decision == "lift":
            self.require_period(loan.dispute_end_s, float("inf"), "there is no bar to lift")
        elif loan.dispute != "barred":
            require(loan.dispute, "loans", "it is not disputed")
            self.require_period(0, loan.dispute_end_s, "the dispute period has ended")
        self.is_rejection_allowed |= decision == "bar" and loan.dispute == "barred"
        if decision == "bar" and self.caller == loan.arbiter:
            self.changes["loan", arguments["loan"]] = replace(loan, dispute="barred")
            return
        require((self.caller, decision) not in loan.votes, "loans", "the vote is cast already")
        loan = replace(loan, votes=loan.votes | {(self.caller, decision)})
        if sum(vote == decision for _, vote in loan.votes) >= MAJORITY:
            ruling = {"bar": "barred", "lift": "lifted", "release": "released"}[decision]
            if decision == "release":
                self.release_collateral(loan, len(loan.serials), loan.borrower)
            loan = replace(loan, dispute=ruling)
        self.changes["loan", arguments["loan"]] = loan

    def advance_credit(self, name: str, status: str, next_status: str, **fields: Any) -> Credit:
        credit: Credit | None = self.get_value("credit", name)
        if credit is None or credit.status != status:
            raise Rejection("validity", f"credit {name} is not {status}: {credit}")
        self.changes["credit", name] = replace(credit, status=next_status, **fields)
        return credit

    def run_request_credit(self, arguments: Json) -> None:
        require(not self.get_value("credit", arguments["credit"]), "validity", "the name is used")
        beneficiary = arguments["beneficiary"]
        amount = self.read_amount(arguments, "amount", arguments["bank"], beneficiary)
        self.changes["credit", arguments["credit"]] = Credit(self.caller, beneficiary, amount)

    def run_open_credit(self, arguments: Json) -> None:
        self.advance_credit(arguments["credit"], "requested", "open")

    def run_present_documents(self, arguments: Json) -> None:
        serial = arguments["serial"]
        self.advance_credit(arguments["credit"], "open", "presented", serial=serial)
        self.get_own_receipt(serial, self.caller)
        self.changes["receipt", serial] = Receipt(self.caller, "presented")

    def run_decide_credit(self, arguments: Json) -> None:
        """The workload only honors."""
        credit = self.advance_credit(arguments["credit"], "presented", "honored")
        self.debit_account(get_main_account(credit.applicant), credit.amount)
        self.post_amount(get_main_account(credit.beneficiary), credit.amount)
        self.changes["receipt", credit.serial] = Receipt(credit.applicant)

    def run_enroll(self, arguments: Json) -> None:
        limits = dict(item.split("=") for item in arguments["limits"].split())
        amount_limit, approval_above = (
            parse_cents(limits[name]) if name in limits else float("inf")
            for name in ("amount_limit", "approval_above")
        )
        functions = tuple(limits["functions"].split(",")) if "functions" in limits else None
        self.changes["limits", (self.caller, arguments["name"])] = Limits(
            self.position, functions, amount_limit, approval_above
        )
