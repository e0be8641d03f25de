# A lagging peer's rejection was final

**Found by** two testers (models), and by `OrdererFaultTest` on a busy machine.

**Symptom.** A member whose peer was behind or cut off got a settled "receipt does not exist" at a height at which the
receipt existed. The reference was used up. Without a reference, the rejection was below commits that were already confirmed.

**Cause.** A success is checked against its reads when it is ordered. A rejection was the word of one peer: its record had no
reads, and without a reference there was no record.

**Fix.** Under rules version 3 every rejection is ordered, and its record holds its conditions: reads, ranges, time bounds and the
configuration's number. Both validators check them, and the SDK executes a refused record again, at the height of its verdict.

**Options that lost.**
- Asking other peers, or the orderers, for their heights first. The peer that confirmed a commit can be the unreachable one, and the
  record could still be false when it is ordered.
- Ordering a barrier, executing again, and reporting the height of that execution. It takes two commits, and the reported height
  would differ from that of the reference's holder.
- Checking the record only at its position. A recorded history then showed an overdraft rejected at a height at which the account
  had the funds, from a deposit later in the same block. Rejections and crossed bounds are now checked again after the block.
  That at first left `REFERENCE_USED` on a repeat whose holder then lost the reference; it is now `REFERENCE_CONTENDED`.
- Versions alone. An overdraft of an account that is credited in every block would never be rejected. After one conflict the record
  therefore holds the bounds under which the debit fails.

**Cost.** A network upgrade. A rejection takes a commit's latency, an ordering quorum and ledger space, and shows its arguments
to all members. A rejection whose reads exceed a transaction's limits is now `INVALID_REQUEST`. From a block's first rejection on,
the peer buffers that block's decisions before it indexes them.

**Tests.** `RejectionRecordTest`, `ReferenceTest.rejectionWithoutAReferenceIsAboveAnotherMembersCommit`, `PipelineEquivalenceTest`.
