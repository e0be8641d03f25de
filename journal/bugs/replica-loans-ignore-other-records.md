# The replica's `loans` had no `outstanding`, and listed released receipts

**Found by** testers, which are models. `outstanding` was NULL for exactly the open loans, so its sum was 0. After a majority's release, `receipts` still listed the collateral.

**Cause.** A formatter sees one record, and neither an enforcement nor a release rewrites the terms. The view could only fill a NULL from the bank's status record.

**Fix.** A view can declare substitutions: where a record of some type has a given text, a field is NULL, a constant or a difference of fields. Grain declares seven. They also correct
`amendment` after an enforcement or a release, and `repaid` of a loan of version 1. The formatter no longer decodes a `ruling` under a member's own ID, which that member could write alone.
An existing replica replaces its view in place, and loads nothing. The encoding appends the substitutions, where release 0.4.0 does not read them.

| Rejected | Why |
|---|---|
| `outstanding` in the open terms | It would stay after an enforcement, in events too (`AgreementStatusTest.noRecordContradictsAnEnforcedLoan`). And the terms cannot know of a release. |
| SQL expressions in the declaration | Another member's JAR would run SQL in this member's database. |
| A view of grain in the replica's code | The replica knows no contract, and a JAR can change grain's types. |

**Cost.** `RecordType.View` has a further component.

**Test.** `GrainLoansViewTest`, and `ReplicatorTest.substitutionsChangeAViewWithoutADropOrALoad`. They replace two expected failures that demanded these values from the formatter.
