# The audit passed an absent disk

**Found by.** A tester, which is a model.

**Symptom.** With a dangling `data` link, the audit and its summary passed with 0 blocks and no warning.

**Cause.** Each reader took a directory that it could not reach for an empty one.

**Fix.** The audit refuses a peer, an orderer or a backup whose `data`, or an entry of it other than `archive`, is a dangling link.
An empty mount point cannot be told from a new peer, so it gets a warning.

**Cost.** One such node prevents the audit of its cluster's directory.

**Tests.** `StoredCopiesTest.danglingLinkIsRefused` and `peerWithoutBlocksGetsAWarning`.
