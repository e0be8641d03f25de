# Valid tokens of an OpenID provider are refused

Found by a tester, which is a model, but for the last row, which came from reading the same code.

| Case | Cause | Fix |
|---|---|---|
| A token with 150 groups gets 431 | Headers had 8 KiB | 32 KiB |
| A new key under the old ID gives 401 for up to 5 minutes | Only an unknown ID started a refresh | A wrong signature does too, and a sign-in fetches the keys at once |
| A Brainpool key, or a null `end_session_endpoint`, blocks all tokens | One entry failed the whole document | Each key is parsed alone |
| `typ: application/at+jwt` | Only the short spelling was listed | Both |

**Test.** `OpenIdProviderTest`, and the header limit in `HttpServerTest`.
