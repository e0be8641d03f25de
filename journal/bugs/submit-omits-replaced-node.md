# `config submit` omitted a node that was replaced under its name

**Found by** a tester (a model), by reading. It is a remainder of [this bug](submit-omits-removed-nodes.md).

**Cause.** The command compared other members' nodes by name. After `add-node --replace` with the same name, it did not say that the former node can stop.

**Fix.** It compares the IDs, and names such a node by its former address. There is no cost.

**Test.** `ReplacedNodeTest`, on real processes, which failed before.
