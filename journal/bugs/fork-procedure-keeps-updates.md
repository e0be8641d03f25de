# The way out of a fork kept the discarded chain's configuration

**Found by.** A tester, which is a model, that ran "Halt" of `docs/reference/peer.md` on a forked network.

**Symptom.** Transactions committed again, but every configuration update was refused as stale. The last step,
which replaces the orderers, was therefore impossible.

**Cause.** The discarded chain had an update. `updates.bin` lies outside `data/`, and nodes and clients never
replace it by a shorter history.

**Fix.** The procedure replaces every copy, and stops the gateways and applications that hold one in memory. It
also names absent nodes, backups and the vouch for empty orderers. Clients do not shorten the file by themselves,
because a lagging peer could then make them trust retired keys.

**Cost.** One more manual step.

**Test.** No automated one. The procedure was run on separate processes, with 4 organizations, and fails without
the new step.

The same tester found that [one member could halt all peers again](discarded-chain-halts-peers.md).
