# One failed call of a formatter left valid records undecoded

**Found by** a tester, which is a model.

**Symptom.** A replica loaded 144 of 2,201 rows, and exited with 0. A formatter's process that was killed once cost a block's records.

**Cause.** The SDK took every failure of a call for a property of all its records, also that of a page whose JSON was too large for one call.

**Fix.** `RemoteRecordDecoder` sends at most 2,000 records, repeats a failed call once, and then halves it. Only a single record stays undecoded. It needs no change of a peer.

**Cost.** A record on which the formatter loops delays a stream by about 40 s instead of 10. After 30 s the halving stops, so that many such records cannot stall it;
their neighbours then stay undecoded too. A call that is merely too large is always halved.

**Tests.** `ScriptedFormatterTest`.
