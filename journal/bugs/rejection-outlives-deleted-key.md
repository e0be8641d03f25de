# A contended rejection outlived a key that it found present

**Found by** a tester (a model). An installed contract rejected if `containsKey` or `findFirstKey` found a lock key. 51 of 125
rejections had a height at which that key was deleted. By reading, `grain` was not affected.

**Cause.** A contended rejection recorded the absences that these look-ups found, but not the presences.

**Fix.** `Simulation` records a condition that implies the presence, unless the key has a stricter one. For an integer, these are
read bounds of the whole 64-bit range, which hold under every delta. For any other value, it is the version. The format and
validation are unchanged. The tester's script had 45 false rejections of 114 before the fix, and 0 of 31 after it.
On a `raft` cluster, all 272 repeats of a `request_credit` were settled as rejected, within 560 ms each, during 4,449 withdrawals from its account.

**Options that were not built.** The version of every key would make a rejection after `requireAccount` conflict with every payment,
which `contendedRejectionDependsOnTheAbsenceThatALookupFound` forbids. A new kind of condition in the format was first thought necessary.

**Cost.** One more key entry for each key found. A rejection that found a frequently rewritten non-integer key needs its turn, as one
after `get` does. Bounds get no turn, so a rejection on an integer that is deleted and created in every block can use up its attempts.

**Tests.** In `RejectionRecordTest`, `contendedRejectionDependsOnThePresenceThatALookupFound`, `...OfANonIntegerKey` and
`...OfAKeyThatItDeletes` failed before the fix. `presenceDoesNotReplaceAStricterCondition` guards the merge of a key's conditions.
