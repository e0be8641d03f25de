# A rotation put old keys in force

Found by a tester (a model). After an abandoned `rotate-keys` proposal, the next rotation listed the keys of
that proposal, which a backup made in between held.

**Cause.** `next/keys/` had one file for each kind of key, and kept it whatever its age.

**Fix.** Every proposal generates keys under new file names, and activation picks the files that the
configuration lists. Overwriting the waiting key would have lost it if the earlier proposal committed after
all.

**Test.** `MemberFilesTest.eachProposalGetsNewKeysAndAnEarlierOneCanStillApply`.
