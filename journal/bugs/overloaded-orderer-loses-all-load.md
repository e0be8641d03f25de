# An overloaded orderer lost all its load

**Found by.** A reviewer, which is a model.

**Symptom.** In a test, an orderer that refused for 20 ms in each second got 15% of its client's bundles. One that returned got all of them at once.

**Cause.** Any refusal opened the circuit breaker, whose probes are up to 32 s apart. The selection of orderers ignored the breaker's ramp.

**Fix.** `OVERLOADED` lowers the orderer's share, and the selection follows that share. A bundle remembers the orderers that it has tried.

**Cost.** An orderer that refuses everything as `OVERLOADED` still gets under a tenth of the bundles, which each lose a round trip.

**Test.** `OrdererFaultTest.movesOnlyTheExcessAwayFromAnOverloadedOrderer` and `raisesTheShareOfAReturningOrdererGradually`.
