# Orderers that resumed 300 ms apart got copies of a backlog

**Found by** a reviewer, which is a model. A test's limit had been raised from 11,000 to 12,000 ordered transactions, in a commit about something else.

**Symptom.** In a simulated pause of all orderers for 6 s, 10,000 operations were ordered 11,454 times.

**Cause.** After the first orderer's answer, only bundles older than 2.5 s waited 500 ms for the others. Younger ones, and those whose check fell due, were sent again at once: 1,040 of the copies.

**Fix.** That wait follows the length of the stall, and applies to every bundle at a silent orderer.

**Cost.** If one orderer stays down after a stall of over 2.5 s, its younger bundles move 500 ms later.

**Test.** `OrdererFaultTest.doesNotMultiplyBacklogWhileAllOrderersArePaused` of the SDK, with its limit of 11,000 again.
