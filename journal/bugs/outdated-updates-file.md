# A client or orderer that knew only replaced nodes did not say so

**Found by** a model that read the manual.

**Cause.** Both reported silent nodes, and the orderer advised starting them or vouching. Neither can find the network by itself: it
knows no address that answers, and cannot tell that from an outage.

**Fix.** Both name `updates.bin`. A client that has tried every organization logs a warning each minute, and adopts a newer file
without a restart. It trusts that file as it does at its start. An orderer needs a restart.

**Cost.** A client without any peer reads the file every 2 s.

**Test.** `OutdatedUpdatesFileTest`, on real processes.
