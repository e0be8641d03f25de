# A proposal could decode to many times its size

**Found by** a model that read the gateway for memory outside its budgets. The exhaustion of the heap was not run.

**Cause.** A governance step accepts 8 MiB from any token, and decoded the proposal's configurations without the transport's limit of
fields. Three million empty organizations would take about 200 MB.

**Fix.** The gateway counts the fields of each embedded message first, and refuses over 131,072.

**Cost.** One more pass over the proposal.

**Test.** `ProposalSizeTest`.
