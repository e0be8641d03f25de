# A delay to the peers throttled ordering to 500 tx/s

**Found by.** A developer, which is a model, in the comparison of [two designs for the client](../delay-is-not-overload.md).

**Symptom.** With the orderer's responses delayed by 1.4 s, bundles took up to 17 s at 530 tx/s, although no client refused anything. A first guess,
a flow-control window, was wrong: it has 8 MiB.

**Cause.** The orderers' throttle took all of the peers' lag for a queue, as [the client's limit](slow-commits-cause-refusals.md) had. It lowered the rate to its
minimum of 500 a second. The client's bug had hidden this one, and its reproduction ran at about that rate.

**Fix.** A lag that stays the same while the rate halves, or is at its minimum, becomes the base, and the throttle ends. All orderers
throttle together, so they need no probe.

**Cost.** The throttle still acts for the first seconds of such a delay. Overloaded peers behind a slow link lag by its delay plus 400 ms.

**Test.** `AdmissionTest.stopsThrottlingIfTheLagIsOnlyDelay`.
