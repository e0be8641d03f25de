# Two mutual successors could not be expelled

Found by a tester (a model). Two suspended members had named each other as successors. The removal of either
lacked an approval, although all active members signed.

**Cause.** A suspended successor could withhold its consent like an active one.

**Fix.** From rules version 3 on, only an active successor protects a member from removal. That gives a
majority nothing new: outside a cycle, it could already expel the successor first. A suspended successor can
still sign for the member.

**Test.** `UpdateRulesTest.suspendedSuccessorBlocksRemovalOnlyUnderRulesVersion2`, and
`FailedMemberTest.mutualSuccessorsCanBeExpelled` for the audit.
