# A report's cursor gave wrong rows after a contract's upgrade

**Found by** a tester, which is a model, on real processes. Between two pages, the members approved a JAR whose indexer has other terms. The next page was empty, or had other tags' rows, with status 200.

**Cause.** A cursor holds a term and the index of a range, which mean something only to the code that made them. Its checksum covered only the call.

**Fix.** A cursor continues only under the code that made it. That is the code of its height, unless the report began after an upgrade, and then the checksum also covers the code's hash.
All other cursors keep their bytes, so peers of 0.4.0 and 0.5.0 still continue each other's. A position outside its range is refused too, since bundled code has no hash.

The same tester found that case during the rolling upgrade: 0.5.0 had put one more range first in `pending_actions kind=overdue_loan`, so pages from both releases repeated or lost loans.
A peer of 0.4.0 checks no position, so that range now comes last (`PendingActionsTest.rangesStartWithThoseOfThePreviousRelease`).

**Cost.** A report must start again after any upgrade of its JAR. During the rolling upgrade, a report at a height before a JAR's last upgrade continues only at peers of its first page's release.

**Test.** `ReportHeightTest.cursorContinuesOnlyWithTheCodeThatMadeIt` and `cursorOutsideItsRangeIsRefused`.
