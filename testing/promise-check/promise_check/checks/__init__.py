"""One check for each promise. A check yields a message for each violation."""

from collections.abc import Callable, Iterator

from ..ledger import Ledger
from . import blocks, confidentiality, limits, operation, outcomes, reads

CHECKS: dict[str, Callable[[Ledger], Iterator[str]]] = {
    name.removeprefix("check_"): function
    for module in (blocks, outcomes, reads, confidentiality, limits, operation)
    for name, function in vars(module).items()
    if name.startswith("check_")
}
