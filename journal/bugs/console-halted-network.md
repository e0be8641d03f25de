# A network that could not endorse was shown as degraded

Found by a tester (a model). With the peers of two of four members stopped, Network said Degraded.

**Cause.** The page did not know the endorsement policies.

**Fix.** The gateway evaluates each contract's policy on the members with a ready peer.

**Cost.** `/v1/network` has the new field `halted_contracts`.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "the network is halted once too few
members can endorse".
