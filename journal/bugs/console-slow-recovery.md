# An error stayed for minutes after an outage

Found by a tester (a model). Accounts showed an error for 261 s after the peer had returned.

**Cause.** The interval between refreshes was ten times the duration of the last load, even if that load had
only waited for its timeouts.

**Fix.** A failed load is retried after 1 s, doubling up to 30 s, and at once when an outage ends.

**Cost.** None.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "a page recovers from a load that
failed slowly".
