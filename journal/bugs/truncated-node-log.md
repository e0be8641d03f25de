# `cluster up` misreported the cause from a truncated log

**Found** by a tester (a model), which saw part of a stack trace as the cause of a node's exit on a full disk.

**Cause.** An [earlier fix](cluster-up-reused-node-name.md) covered only a JSON record that ends after its level. With a file size limit, a real node's log
ended after 30 bytes, and the command said only "it logged no error". For a plain stack trace, it printed the last five frames; that was shown only in the test.

**Fix.** An unterminated last line is never quoted, and is reported as a truncation. Stack frames are skipped.
A log that got no byte at all still reads as "it logged no error".

**Tests.** `NodeProcessTest`: `reportsALogThatEndsAtAnyOffsetOfARecord` and `reportsTheExceptionInsteadOfItsStackFrames`.
