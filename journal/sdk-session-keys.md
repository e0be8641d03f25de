# SDK: when a session key signs

## Problem

Every endorser verified every client signature, and signing was 39% of a gateway's CPU in a profile on a shared
machine. A session signature costs each endorser one verification per request, and the bundle 97 bytes, so it
does not always pay. **The thresholds below come from arithmetic.** The gain is [measured separately](gains-by-mechanism.md).

| Question | Choice | Reason |
|---|---|---|
| From which bundle size? | Four delegated operations | A smaller bundle sends one or two proposals per request, which saves no verification. |
| When does an identity delegate? | From its second operation | Only a result tells its version. An inline delegation needs no more verifications than a direct signature. |
| When does a position replace the inline delegation? | After eight uses | An endorser reads a block to resolve it. With 500,000 signers, that could otherwise happen for most operations. |
| An endorser refuses a delegation | That operation is signed directly | It may only lack the block. Another organization's refusal drops the position, never the delegation. |
| Who signs the cancellation of an ID? | The identity | One bundle cancels the transactions of several sessions. |

One run of 4 organizations at 8,000 tx/s with references stored 195 bytes per transaction, and passed the audit.

## Not built

Starting the other endorsements before the own peer has signed its root needs a second message per round. With one
endorser per organization the root window is 14 ms, so it would save a mean of about 7 ms of 320.
