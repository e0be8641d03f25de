# A reader took a lagging peer's refusal of the current admin key as final

**Found by** a tester (a model). One own peer was cut off during a rotation, and the other was killed after it. `report` and `events`
then failed with "identity admin is enrolled with another key".

**Cause.** `PeerCaller` compared the peer with the client's height only, which a new client does not know. `EventStream` counted every refusal.

**Fix.** A refusal is not final if the peer's head shows that it lacks the client's configuration.

**Cost.** An identity that really is refused gets a timeout, or a waiting stream, while only such peers answer. A stream requests a head after each refusal.

**Test.** `AdminKeyRotationTest.refusalByAPeerWithoutTheClientsConfigurationIsNotFinal`.
