# The audit did not read three indexes

**Found by** a model, by reading.

**Symptom.** The audit said nothing about a damaged file of the duplicate, status or report index.

**Cause.** It had no reader for them.

**Fix.** It verifies their checksums. Damage is a warning: report indexes are never synced, so a good peer can have a torn file
after a power loss, and the peer verifies each read and rebuilds the index.

**Open.** An entry that is wrong under a correct checksum, as in a file from another ledger, passes. No comparison was attempted,
for lack of time; for reports it needs a second implementation of the contract's indexes. A summary omits these files.

**Cost.** Each audit reads these files once; the time was not measured.

**Test.** `IndexAuditTest`, with an expected failure for the open part.
