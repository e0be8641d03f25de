# One member counts twice in a nested policy

Found by a tester, which is a model. One member alone satisfied `OutOf(2, OR(a, b), OR(a, c), d)`.

**Cause.** Validators evaluate each term against all signers, and only equal terms were refused.

**Fix.** Proposers and signers refuse a new policy that names a member in two terms of which both can be needed. Their evaluation stays, since stored blocks depend on it. An update that raises the rules version is refused while an earlier such policy remains, so none outlasts the upgrade.

**Test.** `MemberFilesTest.newPolicyCannotCountAMemberTwice`.
