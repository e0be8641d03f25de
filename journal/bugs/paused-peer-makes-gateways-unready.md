# One paused peer made all of a member's gateways unready

**Found by** a tester, which is a model.

**Symptom.** About 5 s after the first of two peers was paused, every gateway's `/readyz` gave 503 for a second, while queries succeeded.

**Cause.** The check waited up to 10 s for one peer, and an answer counts for 5 s.

**Fix.** Each peer's first attempt gets 2 s. **Cost:** a peer that needs longer for its head is asked twice.

**Test.** `ScriptedNodeReaderTest.pausedPeerDelaysTheReadinessCheckByLessThanAnAnswerLasts`.
