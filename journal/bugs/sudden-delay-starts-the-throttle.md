# A sudden delay to the peers starts the throttle

**Found by** a developer, which is a model, in `PeakScenario`. **Open.**

**Symptom.** Blocks suddenly reach most peers 1.5 s late. The orderers refuse bundles for some seconds, although no queue exists.

**Cause.** A peer reports only its committed height. In the first 1.5 s, a late block and a stopped peer give the same reports. The throttle ends once the lag has stayed the same at half the rate.

**Why it stays.** Waiting that long before every throttle would let a real overload queue for 1.5 s more. A peer's own report of its queue is no way out, since a saturated link also queues blocks that the peer has not seen.

**Test.** `StallAtPeakTest.suddenLongDelayToThePeersThrottlesNothing`, expected to fail.
