# After an update was given up, every proposal was stale

**Found by** a tester, which is a model, once. A test with real processes repeats it.

**Symptom.** After `vouch --continue-from-peers` had given up an update, each proposal was refused with "propose it again", which never helped.

**Cause.** `updates.bin` kept the update, and proposals build on that file. The procedure for [forks](fork-procedure-keeps-updates.md)
replaces it, but this one did not.

**Fix.** The procedure has that step, and the refusal names the file and the procedure.

**Rejected.** Shortening the file automatically. A client cannot tell a discarded update from one that its peers have not received yet, and
would then trust retired keys. The operator has also to restore keys that the update replaced.

**Cost.** One more manual step, with a restart.

**Test.** `DiscardedUpdateTest`, which loses all ledgers instead of vouching.
