# The upgrade from 0.1.0 by the changelog left a network down

**Found by** a tester (a model), on real processes. Under 0.1.0, a member had given a peer the name of a removed one. After the
upgrade, every orderer waited for that marker peer, although it ran, and `doctor` blamed the genesis.

**Cause.** A certificate without a `UID` cannot tell such a node from the removed one, so it must be renewed. The changelog's steps for 0.2.0
said so, but those for 0.1.0 skipped that step. No message named the remedy.

**Fix.** Both releases now follow the same list of steps, and 0.1.0 adds to it. `doctor` reports the certificate with its remedy.

**Test.** `ClusterUpCommandTest.doctorReportsOnlyTheOldCertificateOfAReusedName`. The tester's control run, which includes the renewal, upgraded.

**A late renewal needs a restart.** In a rerun, `doctor` named `member renew`. After it, five nodes became ready, but the renewed peer did not
within 30 s, and did after its restart. The message and the manual now say so. The check over the network, which is all that other members see,
still blamed the genesis; it now names the same remedy (`ClusterUpCommandTest.doctorNamesTheRenewalOfARemoteNodeWithAReusedName`, which failed before).
