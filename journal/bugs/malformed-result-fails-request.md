# A malformed result of an installed contract failed its whole request

**Found by** a tester (a model), by reading. A test of the endorser reproduced it.

**Symptom.** A negative version or organization ID threw out of the request. An empty, oversized or unsorted key, an
empty list of deltas or a row limit of 0 was endorsed, although no client or validator can decode it.

**Cause.** Only the contract's own process checked its result, and the contract can write to that process's output.

**Fix.** The endorser decodes each result and rejection record of an installed contract with the validators' decoder.
A failure of that, or of the encoding, is `CONTRACT_FAILED` for that call alone.

**Cost.** One decoding for each call of an installed contract.

**Test.** `MalformedResultTest`; all 13 cases failed before.
