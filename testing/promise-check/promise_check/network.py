"""The members, identities and accounts of every run, and the formats of amounts and times."""

from datetime import UTC, datetime
from decimal import Decimal
from typing import NamedTuple

# With five members, even a payment across two banks has a member that is no reader.
MEMBERS = ("trader1", "warehouse1", "bank1", "shipper1", "trader2")
TRADER, WAREHOUSE, BANK, SECOND_BANK, SECOND_TRADER = MEMBERS
BANK_CUSTOMERS = tuple(member for member in MEMBERS if member != BANK)
MAJORITY = len(MEMBERS) // 2 + 1

# Every member has an OPERATOR, which signs through session keys. The others are TRADER's.
OPERATOR, CLERK, MANAGER, CONFINED_IDENTITY = "operator", "clerk", "manager", "farmer"

GRACE_PERIOD_S = 3
DISPUTE_PERIOD_S = 8


class Account(NamedTuple):
    bank: str
    owner: str
    account: str


def get_main_account(owner: str) -> Account:
    return Account(BANK, owner, "main")


# The workload debits these two faster than it funds them.
CONTENDED_ACCOUNT = Account(BANK, TRADER, "contended")
CORRESPONDENT_ACCOUNT = Account(SECOND_BANK, BANK, "correspondent")
REMOTE_ACCOUNT = Account(SECOND_BANK, SECOND_TRADER, "remote")
ACCOUNTS = (
    *map(get_main_account, MEMBERS),
    CONTENDED_ACCOUNT,
    CORRESPONDENT_ACCOUNT,
    REMOTE_ACCOUNT,
)


def parse_cents(text: str) -> int:
    return int(Decimal(text) * 100)


def format_cents(cents: int) -> str:
    return f"{Decimal(cents) / 100:.2f}"


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def format_time(time_s: float) -> str:
    return datetime.fromtimestamp(int(time_s), UTC).isoformat().replace("+00:00", "Z")
