"""Checks the promises of Wuhollow Ledger on a local cluster, under load and seeded faults.

Exit codes: 0 without a violation, 1 with one, and 2 if the check itself failed.
"""

import argparse
import os
import signal
import traceback
from pathlib import Path

from .checks import CHECKS
from .checks.operation import count_cases
from .ledger import Ledger
from .records import Record, load_records, save_records
from .rounds import DEFAULT_ROUNDS
from .scenario import Scenario

RECORDS_FILE_NAME = "records.jsonl.xz"
MAX_PRINTED_VIOLATIONS = 3
MAX_MESSAGE_LENGTH = 1500


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--dir", type=Path, help="a new directory for the cluster and the records")
    mode.add_argument("--records", type=Path, help=f"check an earlier run's {RECORDS_FILE_NAME}")
    add("--wuhollow", default=str(Path(__file__).parents[3] / "bin/wuhollow"), metavar="PATH")
    add("--upgrade-from", metavar="PATH", help="bin/wuhollow of 0.3.0, on which the run starts")
    add("--ordering", choices=("bft", "raft"), default="bft")
    add("--seed", type=int, default=1, help="fixes the fault schedule, but not the timing")
    add("--rounds", default=DEFAULT_ROUNDS, help="the fault rounds, separated by commas")
    add("--orderers", type=int, default=7)
    add("--peers-per-member", type=int, choices=(2, 3, 4), default=2)
    add("--trader-gateways", type=int, default=8, help="with 8 or more, they use a collector")
    add("--load", type=float, default=1, help="multiplies the number of writing clients")
    add("--pause-s", type=float, default=5, help="the time without faults before each round")
    add("--recovery-timeout-s", type=float, default=180, help="limits each wait for a recovery")
    add("--base-port", type=int, default=15000, help="the first of 200 loopback ports")
    add("--fault", action="append", default=[], metavar="ORDERER=BEHAVIOR", help="a lying orderer")
    add("--faulty-command", help="the command that runs FaultyOrderer; required by --fault")
    options = parser.parse_args()
    if options.fault and not options.faulty_command:
        parser.error("--fault requires --faulty-command")
    return options


def record_run(options: argparse.Namespace) -> list[Record]:
    options.dir = options.dir.absolute()
    options.dir.mkdir(parents=True)
    scenario = Scenario(options)
    try:
        scenario.record_run()
    finally:
        save_records(scenario.cluster.records, options.dir / RECORDS_FILE_NAME)
    print(f"load average over 1, 5 and 15 minutes: {os.getloadavg()}")
    return scenario.cluster.records


def report_violations(records: list[Record]) -> bool:
    """Prints the run's counts and the result of each check. Returns whether all checks hold."""
    if not any(record.kind == "audit" for record in records):
        # The checks need the complete ledger.
        causes = [record.name for record in records if record.kind == "unavailable"]
        print("the run ended early", *causes, sep="\n    ")
        return False
    ledger, is_passed = Ledger(records), True
    print(", ".join(f"{name}: {count}" for name, count in sorted(count_cases(ledger).items())))
    for name, check in CHECKS.items():
        violations = list(check(ledger))
        is_passed &= not violations
        messages = (text[:MAX_MESSAGE_LENGTH] for text in violations[:MAX_PRINTED_VIOLATIONS])
        print(f"{name}: {len(violations)} violations", *messages, sep="\n    ")
    return is_passed


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        records = load_records(options.records) if options.records else record_run(options)
        is_passed = report_violations(records)
    except Exception:
        traceback.print_exc()
        return 2
    print("PASS" if is_passed else "FAIL")
    return 0 if is_passed else 1
