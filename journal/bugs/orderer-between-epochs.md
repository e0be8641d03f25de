# An orderer between two epochs said that it was not in the configuration

**Found by.** A tester, which is a model, once in `/status`.

**Cause.** The phase and the answer to `vouch` took an absent epoch for a removal. An orderer also has none just after an update, and while it gives up a lost batch.

**Fix.** Both ask the configuration. The phase is then `rejoining`, and `vouch` says to repeat the command.

**Cost.** None.

**Test.** `ConfigurationUpdateTest.ordererBetweenTwoEpochsIsStillInTheConfiguration`.
