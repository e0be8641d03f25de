# A refusing witness was not replaced

**Found by** a tester (a model).

**Symptom.** A member that refused each proposal as overloaded or unavailable failed deposits that any third member
could have endorsed.

**Cause.** Only the refusal of a whole request replaced a witness. Likewise, the client's own limit for a witness
refused the operation, and one orderer's refusal of a configuration update was final.

**Fix.** All three try another member first. An update is rejected once f + 1 orderers have refused it, or one under
`raft`.

**Cost.** A wrong update takes f more round trips to fail.

**Tests.** `ForeignResponseTest`.
