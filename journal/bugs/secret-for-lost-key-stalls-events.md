# Random bytes for a lost key stopped a member's event streams

**Found** by a tester, which is a model. A member had rotated its encryption key and lost the first, which no amount used. A rival alone committed 24 random bytes as a secret for that key. No stream passed that block.

**Cause.** One missing key failed the whole request to reveal a block's secrets, and the stream repeated it for ever.

**Fix.** The SDK marks the secrets of transactions that its member did not have to endorse as optional. A peer that lacks the key of such a one says so, the SDK asks the member's other peers once, and otherwise shows `null`.
Only a final flag proves who endorsed a transaction. For one that the member endorsed, readers still wait for the key.

**Not chosen.** Showing `null` for every missing key: a replica would then lose real amounts for good, because a key file was absent for a minute. Scans of the state stay strict for the same reason.

**Test.** `SecretServiceTest`, `SecretRevealerTest.missingKeyMayFailOnlyWhatTheReaderEndorsed` and `otherPeersSupplyTheValueKeysThatTheFirstLacks`.

**Cost.** One more round trip for a request with such a secret, or 2 s while a peer of the member hangs. A peer of 0.4.0 ignores the mark.
