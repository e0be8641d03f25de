# A lowered `max_bundle_bytes` left calls unresolved

**Found** by a developer (a model) as the remainder of [an earlier fix](lowered-limit-leaves-calls-unresolved.md). On real processes, 8 callers
sent proposals of 100 KB through a gateway while an update set bundles to 16 KiB and blocks to 64 KiB. Four calls got 504 after 33 s.

**Cause.** A cancellation repeats its proposal. The endorser, the orderers' admission, the lane, the batch and block limits and both validators each refused that size.

**Fix.** Under rules version 3, a bundle of one transaction can have twice the highest `max_transaction_bytes` of any earlier configuration of those rules.
Such a batch gets its own block if it exceeds `max_block_bytes`. Orderers read only the count; validators accept the excess only for a single cancellation.
The bound follows from the updates alone, so restarts and snapshots cannot change it. The same `bft` run then cancelled 5 transactions. Their calls
ended within 3.2 s with 400 and the new limit, and the audit passed.

**The other limits**, by reading:

| Lowered | Result |
|---|---|
| `max_block_bytes` | The same bug; fixed above. |
| `max_bundle_transactions`, `max_block_transactions` | A second bug. The SDK split cancellations under the configuration of its request, but labelled the bundle with that of the response. After an update in between, it resubmitted a void bundle for 4 minutes. It now keeps the request's number. Shown only in a simulation. |
| `max_transaction_bytes`, `expiry_window_blocks` | Fixed earlier. |
| `max_range_rows`, the read budget | A cancellation has no reads. |
| `max_organization_bytes_per_second` | Only a delay: the quota looks at the past rate, not at the bundle's size. |

**Rejected** on paper:
- A cancellation with only the ID. Validators could not tell whose it is, so any member could cancel another's transaction.
- Refusing a steep fall. Two updates in a row would still overtake a transaction.
- Ending the exception after the expiry window. An orderer would need the heights of past updates, which a configuration does not hold.

**Cost.** One more number in an audit checkpoint. A faulty member can still have single bundles of the earlier size ordered, as `MALFORMED`, within its quota and the pacing of large transactions.

**Tests.** `ValidityRulesTest.transactionThatALoweredBundleLimitExcludesCanBeCancelled` and the two after it, which the audit also judges;
the orderer's `ConfigurationUpdateTest.ordersTheCancellationOfAProposalThatExceedsLoweredBundleAndBlockLimits`;
`CallBatchTest.decodesTheCancellationOfAProposalThatExceedsALoweredBundleLimit`; `AuditCheckpointTest.checkpointKeepsTheSizeLimitOfACancellation`;
`CallCompletionTest.regroupsCancellationsIfALimitFallsDuringTheirEndorsement`.
