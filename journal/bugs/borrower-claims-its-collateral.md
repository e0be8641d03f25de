# On a quiet network, a borrower blocked an enforcement with key claims (partly open)

**Found by** a tester, which is a model, on real processes. The borrower had the records of rejected calls endorsed at the bank and the issuers, and submitted none. `enforce_loan` timed out after 60 s.

**Cause.** A guard's rejection may claim its key, since a guard can block every change anyway. An overridable guard cannot. And the lapses cost nothing, because no block arrived.

**Fix.** A rejection claims a key with overridable guards only after a recent change, like a rival's record.

**Open.** While no blocks arrive, a peer cannot tell a quiet network from a stall, and charges no lapse. A member can then keep claiming a key with proposals that would succeed. Any steady traffic ends that.
`KeyClaimsTest.rivalWhoseClaimsLapseOnAQuietNetworkStopsDelayingOthers` is expected to fail. A second budget that each block resets was not built: it would also take correct members' turns in every stall, and the rival can order a block.

**Test.** `RejectionRecordTest.rejectionOfAnOverridableGuardClaimsNoIdleKey`.
