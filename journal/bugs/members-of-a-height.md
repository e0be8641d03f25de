# A member's departure changed earlier reports and proofs

**Found by** two testers (models). After `remove-organization`, `search` and `accounts` at an earlier height lost
rows, the false answer had a proof, and the member's receipts could not be read. After another member took the
name, a valid transaction had no proof.

**Cause.** Every report got the present members. The check of a transaction's effects merged all configurations,
and so resolved a name to its latest holder.

**Fix.** Reports, attestations and the verifier use the configuration in force at the height, whose number the
statement now holds. A contract also sees former members. The grain contract's queries and reports accept them,
and show one by its ID once its name means another organization. Transactions accept only members. The verifier
refuses a `search` or `accounts` statement that an earlier release signed after a member had left.

**Cost.** A report at an earlier height needs that block. `Statement` has a new field, so peers of different releases
do not sign the same statement.

**Still open.** A record that its guards delete against the contract is missing at earlier heights too, since the search
starts from the present value. Finding it needs an index of deletions, which was not built. `HistoricalStateTest` has a
test that is expected to fail.

**Tests.** `ReportHeightTest`, `FormerMemberTest`.
