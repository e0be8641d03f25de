# A lowered limit left the calls in flight unresolved

**Found by** a tester (a model). After `expiry_window_blocks` or `max_transaction_bytes` fell, all 8 calls in flight got 504 after 33 s
on a healthy network.

**Cause.** A cancellation repeats its transaction's proposal, so it failed the same check of stage 1, and the ID got no verdict.

**Fix.** Under rules version 3, a cancellation has only the bundle's size limit, and any expiry height that an earlier block admitted.

Any window that was ever configured would have been simpler, but could fork peers: a restart reloads only the IDs of blocks that
could admit them under their own window. Executing the operation again without a verdict could apply it twice, since a later
block's window reaches the old transaction.

A lowered `max_bundle_bytes` needed [a further fix](lowered-bundle-limit.md).

**Cost.** One more number in an audit checkpoint.

**Test.** `ValidityRulesTest.transactionThatLoweredLimitsExcludeCanBeCancelled`, which the audit's validator also judges.
