# The proof of a report ignored its time

**Found by** a tester, which is a model.

**Symptom.** One query with `withTime` gave a report that said trader1, and a valid proof of a later height that said bank1.

**Cause.** `exportReportProof` read only the query's height.

**Fix.** It runs the report first, and proves the height of that answer.

**Cost.** One more call for such a proof.

**Test.** `ReportEventProofTest.verifiesProofsAndRefusesOneChangedByte`.
