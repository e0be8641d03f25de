# A restored segment hid the archived one of its name

**Found by.** A tester, which is a model.

**Symptom.** A peer that was restored beside its archive exited at every start while another peer was down.

**Cause.** The backup's last, partial segment had the name of a complete archived one, and was read instead. The peer took
the missing blocks for damage, and then tried to displace later segments that were archived.

**Fix.** A start completes the local file from the archived one. Nothing is displaced below an archived segment.

**Cost.** A start reads both copies of such a segment.

**Test.** `BlockManifestTest.restoredSegmentDoesNotHideALongerArchivedOneOfItsName`. The [manifest](../block-manifest.md) has since replaced this fix.
