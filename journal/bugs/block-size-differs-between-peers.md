# A block's size differed between peers

- **Found by:** two record checks under `bft`, one of them by a tester, which is a model.
- **How it showed:** one gateway gave a block's `size_bytes` as 5,119, and three gave 5,049.
- **Cause:** `BlockSummary` counted the orderers' signatures, and a peer's copy can have an extra one.
- **Fix:** it counts the header and the payloads, so all reported sizes are somewhat lower.
- **Test:** `BlockSummaryTest`.

The checker had also failed a correct run, because its set of verdicts, `VERDICT_FLAGS`, lacked `CONFIGURATION_CHANGED` and
`REFERENCE_CONTENDED`. With both, a run that had 35 such flags showed no wrong status.
