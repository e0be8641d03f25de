# The audit did not read three indexes

**Found by** a model, by reading.

**Symptom.** The audit said nothing about a damaged file of the duplicate, status or report index. Once it verified their checksums, an intact
file from another ledger still passed.

**Cause.** It had no reader for them.

**Fix.** It verifies their checksums. Damage is a warning: report indexes are never synced, so a good peer can have a torn file
after a power loss, and the peer verifies each read and rebuilds the index. `IndexComparison` compares the sum of the hashes of a status or
decision file's entries with the replay's.

**Failed attempt.** The first comparison rejected good ledgers. It took running sums, but under rules version 3 the replay reports a block's
rejections after its other transactions. Its test was wrong too: the two ledgers differed only in their writes, which no transaction ID covers, so
their indexes were equal. They now have different salts.

**Later.** [The audit now compares](audit-trusts-index-entries.md) the report indexes and the lookup tables too.

**Cost.** Each audit reads these files once, and computes two hashes per transaction and one per entry; the time was not measured.

**Test.** `IndexAuditTest`.
