# A forged header ended a striped replay

**Found by.** A tester, which is a model, by reading.

**Symptom.** A source that put a later configuration number into its headers ended every striped replay, and was asked again each time.

**Cause.** Such a header cannot be verified on arrival. When the chain refused it, its source was no longer known.

**Fix.** A part keeps its source until it is consumed. The replay drops that source and continues with the others.

**Cost.** One more signature check for each block that follows an update within a round.

**Test.** `StripedReplayTest`.
