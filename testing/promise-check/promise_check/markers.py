"""Marker amounts: random amounts that are large enough to be recognized in any text or file."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator

from .ledger import Ledger
from .network import BANK, MEMBERS, parse_cents
from .records import Json

# In cents. Below this, an encoding is short enough to occur by chance.
MIN_MARKER = 10**13
NUMBER_PATTERN = re.compile(rb"\d{12,19}(?:\.\d\d?)?")
SECRET_PARAMETERS = ("amount", "price", "principal", "interest", "limits")
# Beside the caller, the members that these parameters name can read an operation's amounts.
READER_PARAMETERS = {
    "deposit_cash": ("owner",),
    "request_credit": ("bank", "beneficiary"),
    "offer_trade": ("buyer",),
    "transfer_cash": ("bank", "to", "to_bank"),
}


def find_numbers(text: bytes) -> set[int]:
    """Returns the long numbers of `text` in cents. An integer counts as major and minor units."""
    numbers = set()
    for match in NUMBER_PATTERN.findall(text):
        numbers.add(parse_cents(match.decode()))
        if b"." not in match:
            numbers.add(int(match))
    return numbers


def list_argument_markers(operation: Json) -> set[int]:
    arguments = operation["arguments"]
    return find_numbers(" ".join(arguments.get(name, "") for name in SECRET_PARAMETERS).encode())


def list_readable_amounts(ledger: Ledger) -> Iterator[tuple[int, Iterable[str]]]:
    """Yields each amount that a client sent or the model computed, with members that may read it."""
    for writes in ledger.writes_by_key.values():
        # A client that has not learned of the activation sends plaintext.
        is_public = min(write.start for write in writes) < ledger.activation.end
        for operation in writes[0].arguments["operations"]:
            arguments = operation["arguments"]
            names = READER_PARAMETERS.get(operation["function"], ("bank",))
            readers = [writes[0].member, *(arguments[name] for name in names if name in arguments)]
            for cents in list_argument_markers(operation):
                yield cents, MEMBERS if is_public else readers
    opening_state = ledger.get_state(ledger.activation.height)
    for effects in filter(None, (entry.effects for entry in ledger.valid_entries)):
        for posting in effects.postings:
            amount, guards = posting.amount, (posting.account.bank, posting.account.owner)
            yield abs(amount.cents), amount.readers if amount.is_secret else MEMBERS
            yield posting.balance, guards if effects.is_activated else MEMBERS
            if effects.is_activated:
                # Peers store the sum of an account's payments, without its opening balance.
                opening_balance = opening_state.get_value("balance", posting.account) or 0
                yield abs(posting.balance - opening_balance), guards
    for versions in ledger.store.versions["loan"].values():
        for _, loan in versions:
            for cents in (loan.debt, loan.repaid, loan.debt - loan.repaid, loan.share):
                yield cents, (loan.borrower, BANK) if loan.principal.is_secret else MEMBERS


def compute_marker_readers(ledger: Ledger) -> dict[int, set[str]]:
    """Returns the readers of each marker that some member may not read."""
    readers: dict[int, set[str]] = defaultdict(set)
    for cents, members in list_readable_amounts(ledger):
        readers[cents].update(members)
    return {
        cents: members
        for cents, members in readers.items()
        if cents >= MIN_MARKER and len(members) < len(MEMBERS)
    }


def encode_varint(value: int) -> bytes:
    groups = [value >> shift & 0x7F for shift in range(0, value.bit_length(), 7)]
    return bytes(group | 0x80 for group in groups[:-1]) + bytes(groups[-1:])


def list_encodings(cents: int) -> list[bytes]:
    """Returns for both signs: 64-bit integers, varints, and big integers after their length."""
    integers = [value.to_bytes(8, "big", signed=True) for value in (cents, -cents)]
    varints = [encode_varint(value) for value in (cents, 2 * cents, 2 * cents - 1)]
    length = cents.bit_length() // 8 + 1
    big_integers = [bytes([length]) + integer[-length:] for integer in integers]
    return integers + [integer[::-1] for integer in integers] + varints + big_integers


class MarkerScanner:
    """Searches binary data for many markers at once, by a 32-bit word of each encoding."""

    def __init__(self, markers: Iterable[int]) -> None:
        self.markers = set(markers)
        self.encodings_by_word: dict[int, list[tuple[bytes, int]]] = defaultdict(list)
        for cents in self.markers:
            for encoding in list_encodings(cents):
                word = memoryview(encoding[2:6]).cast("I")[0]
                self.encodings_by_word[word].append((encoding, cents))
        self.words = set(self.encodings_by_word)

    def find_markers(self, data: bytes) -> set[int]:
        found = find_numbers(data) & self.markers
        for offset in range(min(4, len(data))):
            view = memoryview(data)[offset : len(data) - (len(data) - offset) % 4]
            for word in self.words.intersection(view.cast("I")):
                candidates = self.encodings_by_word[word]
                found.update(cents for encoding, cents in candidates if encoding in data)
        return found
