# A slow JAR delayed other contracts' events and proofs

**Found by** a model, by reading.

**Cause.** Event streams share each decoded block, and the decoding called every formatter before any filter applied. All attestations of a peer ran on one thread.

**Fix.** A decoded segment defers the transactions that change an installed contract's records. A stream applies the conditions that need no record, and then reads a variant with the JARs of its remaining candidates.
Streams with the same JARs share that variant. Each installed contract has its own thread for attestations.

**Cost.** A JAR's formatter now runs in the stream's thread, not ahead of it. In a network with a JAR, a transaction's attestation reads its block twice.
A filter of parties alone still needs every formatter, since only the records name the parties.

**Tests.** `ScriptedFormatterTest.streamOfAnotherContractDoesNotCallTheFormatter`, `AttestationSchedulerTest`.
