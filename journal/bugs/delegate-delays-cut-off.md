# Peers that were not reporters noticed an isolation late

**Found by** a tester, which is a model, by reading. The simulator then showed it.

**Symptom.** In a network of many organizations, a cut-off member's reporter stopped being ready after 20 s, but each further peer 20 s later.

**Cause.** A ready delegate counted as contact, although it belongs to the same organization and stays ready for 20 s itself.

**Fix.** It no longer counts. It only delays the search: an idle peer's regular probe comes every 10 s, so it asks further peers after 11 s,
and the orderers after 15 s.

**Cost.** In an idle network, a peer whose probe target is down connects to further peers, and to the orderers if those do not answer.

**Test.** `DeliverySimulationTest.peersThatAreNotReportersNoticeAnIsolationAsSoonAsTheReporter` and the one after it.
