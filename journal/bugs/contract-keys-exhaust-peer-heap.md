# An installed contract could exhaust its peer's heap

**Found** by a tester (a model), on real processes. A function wrote read requests with keys of 3 MB to its pipe.

**Cause.** Only the child checked a key's length, and the peer retains the keys of a call for the record of a rejection.

**Fix.** The peer checks the length of keys and range bounds. With the read budget, a call now retains at most about 22 MB of keys.

**Test.** `ContractProcessTest.readOfAnOversizedKeyFailsTheCall`.
