# A frozen title blocked its letter of credit

**Found by** a tester (a model). The warehouse of a presented receipt left the network. The bank could neither refuse nor
honor, so the beneficiary could present no other title, and the credit could never be closed.

**Cause.** A refusal and `reclaim_documents` always wrote the title, which needs its issuer's endorsement. The fix for
loans and shipments had considered only the departure of the applicant.

**Fix.** Both skip a frozen title, and reopen the credit. The audit accepts that only if the title's issuer has left. It
now also checks that the old destination of a diverted shipment was no longer a warehouse.

**Cost.** The frozen title keeps the status `presented`. A peer attested `decide_credit` only if some title changed. That
check reads no state, so once any member has left, it accepts a refusal that changes only the credit.

**Tests.** `FormerMemberTest.refusalOfAFrozenTitleReopensTheCredit`, `FormerMemberAuditTest`.
