# Clients' probes kept a lagging peer down

**Found by.** A model, in a run of 240 members on separate machines.

**Symptom.** Peers that had fallen behind received about 1,000 messages a second while they endorsed nothing, and never caught up.

**Cause.** While all peers of a member fail, each client that needs it probed them four times a second. 240 clients make 960 probes, on a core that was already short.

**Fix.** The interval is half the outage's age, up to a limit at which one client of each member makes 60 probes a second in all. Up to 15 members, and for the own member, it stays 250 ms.

**Cost.** With 240 members, a client can notice the end of a long outage 4 s late. Any operation that the member endorses for it ends the wait at once.

**Test.** `ManyMembersTest.probesALaggingMemberRarelyAndResumesWhenItHasCaughtUp`.
