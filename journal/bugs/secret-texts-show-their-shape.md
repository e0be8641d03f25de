# A secret text could be altered, and a rejection's size showed a magnitude

**Found** by testers, which are models.

| Case | Cause | Fix, from rules version 5 |
|---|---|---|
| Without the key, three changed bytes made the text `4711` open as `4711.0`, but only for the right guess of its length. No path was known by which another member learns the verdict. | The client commits without knowing whether an argument is an amount, so the commitment ignores redundant zeros. The body had no tag. | A text's body has a tag. Removing it would take the tag's value, since the padding must be zeros. |
| The record of a rejected `amount=1,000,000,000` was 64 bytes longer than that of `1,000`. | The message is padded for each number that it quotes, and each group counted as one. | Groups count as one number. |

Both change a result's bytes, so they wait for the activation. Earlier texts stay readable, and as malleable as they were.

**Test.** `KeyringTest.textCannotBeAlteredToAnEqualNumber` and `SecretEndorsementTest.sizeOfARejectionDoesNotShowTheGroupsOfAMalformedAmount`.

**Cost.** 16 bytes in each secret text, which is padded to a multiple of 64.
