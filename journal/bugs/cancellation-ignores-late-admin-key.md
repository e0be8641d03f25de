# A cancellation kept the old admin key's signature

**Found by** a tester (a model), by reading.

**Cause.** The SDK signed a pending cancellation again only when the configuration's number changed. If the directory got the new key
later, peers refused the old signature every 2 s, and the transaction stayed pending until it was ordered or expired.

**Fix.** It also signs again after each refusal.

**Cost.** One signature for each refused cancellation, every 2 s.

**Test.** `CallCompletionTest.signsACancellationAgainAfterAnAdminKeyRotation` with a late key, which failed before. It was shown only with simulated peers.
