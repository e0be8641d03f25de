# Two paths did not know that customers have their own references

**Found** by a tester, which is a model, on real processes, before any release. The [scopes](../customer-references.md) had caused both.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A confined identity found any amount of its member, at 2,000 guesses a second. It ran the same call under the same reference, and compared its result's request tag with the block's. | The shared reference had refused such a call, so the tag had never needed the scope. | The tag covers the customer. A repeat also accepts a tag from before the activation. | `LimitCheckTest` |
| `status --reference` gave a confined identity the member's outcome. | The peer looked the reference up as `admin`. The wrong guess was that confined identities could not call this method. | It uses the caller's identity. | `CustomerScenarioTest` |

**Cost.** One more hash for a confined identity's transaction.
