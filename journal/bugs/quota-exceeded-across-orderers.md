# A member that uses all orderers gets 1.4 times its quota (open)

**Found** by a developer (a model), with `LedgerQuotaTest`. It loses no data and gives no wrong answer, and does not affect `raft`.

**Cause.** Each `bft` orderer admits 1/(n - f) of the quota whatever the others report, so n of them admit n/(n - f).

**Attempts.** Each was built into `LedgerQuota` and run in that test's simulation of 7 orderers. The figures are multiples of the quota.
Liars that *imitate* send a correct orderer's reports, but order other bytes than the member's.

| Rule | A member at all 7 | An honest one, 2 liars exaggerate | 2 liars imitate |
|---|---|---|---|
| The present one | 1.4 | 1.0 | 1.0 |
| A share of 1/n | 1.02 | 0.73 | 0.73 |
| That, and reports above 1.2 quotas are ignored | 1.02 | 1.0 | 0.73 |
| 1/n, but 1/(n - f) once the reported sum is more than correct orderers admit | 1.02 | 1.0 | 0.73 |

The last one passed the expected failure and every existing case with liars. It only hides the cost, so
`keepsTheQuotaIfLiarsImitateCorrectOrderers` now guards against it. All three were undone: two faulty orderers could take 27% of an honest member's quota.

**No rule over the orderers' reports can meet both aims.** Let all orderers be correct, and admit a total T from a member that saturates them all.
Now let the f that admitted most imitate that run with filler bytes. The other n - f see the same demand, reports and lane sizes, so they admit
the same: at most T (n - f)/n. That is all the member gets, and it must be the quota Q. So T is at least Q n/(n - f), which the present rule attains.

**Evidence beyond reports**, on paper only:

| Evidence | Why it does not suffice |
|---|---|
| The creator and endorsements in a lane's bundles | A liar can copy the member's bundles from other lanes, so copies must not count. A faulty member then gets its excess as copies, which grow the ledger as much. |
| The client names the orderers that it distrusts | A member has many clients. None knows the member's total at an orderer, so none can tell an inflated report. |
| The member signs each bundle for one orderer | A liar answers `OVERLOADED`, and orders the bundle after the client has moved it. Both copies are signed. |

A fix may be possible with such signatures in the batches, if clients also stop using an orderer that orders what it refused. That takes a new submission protocol and
batch format, a signature for each submission and a verification at each orderer. It was not built. The same lack of attribution lets a member's own faulty orderer bypass the quota.

For 0.5.0, we considered counting each transaction once, by its creator's signature, in whatever lane. That needs no new protocol, but a verification of every transaction at every orderer.
And it leaves the ceiling on stored bytes where it is, since the excess then arrives as copies (the first row). It was not built.
No rule passes both tests as they are: if seven orderers admit under 1.1 quotas, the lowest five admit under 0.79, and the other test demands 0.95 of the same run.

**Decision.** The rule stays. The quota is a guaranteed rate, and n/(n - f) times it is the ceiling, which the proof above shows to be the lowest
possible. A strict ceiling is a matter of setting the limit to 5/7 of it. The new protocol would cost a signature and a verification for each submission, to save
an operator that multiplication.

**Test.** `LedgerQuotaTest.limitsTheSumOverAllOrderers` asserts the ceiling. `limitsAMemberThatUsesAllOrderersToItsQuota` is expected to fail. It had been removed, since no rule over reports passes it together with
`keepsTheQuotaIfLiarsImitateCorrectOrderers`, but the bug is open until submissions are attributable.
