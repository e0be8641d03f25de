# One member counts twice in a nested policy

Found by a tester, which is a model. One member alone satisfied `OutOf(2, OR(a, b), OR(a, c), d)`.

**Cause.** Validators evaluate each term against all signers, and only equal terms were refused.

**Fix.** Proposers and signers refuse a new policy that names a member in two terms of which both can be needed. Policies in force stay, since stored blocks depend on their evaluation.

**Test.** `MemberFilesTest.newPolicyCannotCountAMemberTwice`.
