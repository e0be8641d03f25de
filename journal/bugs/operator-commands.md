# Small faults of the operator's commands

**Found by** testers (models), mostly by reading. The tests are in `MemberFilesTest` unless named.

| What happened | Cause | Fix |
|---|---|---|
| Founders whose editors encode an accent differently got different network IDs. | The name was not normalized. | A new genesis has it in NFC. An existing genesis is never assembled again. |
| The name `2026.10` became `2026.1`, and `yes` became `true`. | YAML's types. | Text settings are taken as written. |
| A proposal could reorder organizations, peers, contracts or guard rules unseen. | The difference compared values by name. | It shows the order. |
| `retire-tls-roots` or `replace-keys` could disconnect an orderer that the quorum needed. | `submit` probed only after a change of orderers. | It also probes after a change of their owners' TLS keys, under the new configuration. If no quorum exists without an orderer whose roots are all replaced, all others must be ready; refusing would leave no way to replace those keys. |
| `member renew` installed certificates that nobody accepts, or that the node could not read. | It checked neither the root nor the network of `--node`, and root became the file's owner. | It checks both before it writes, and keeps the owner. The last needs privileges, so it has no test. |
| A killed command left a key in `keys/.N.tmp`. | Nothing deleted it. | The next write in that directory does, if the writer has ended. |
| `cluster down` returned before the processes had ended. | It waited for their locks. | It waits for the processes too. `LocalClusterTest` |
| A warm-up could take a disk's last free space. `bench` failed without a temporary directory for it. | No check. | It needs 1 GiB, and is skipped otherwise. `ScratchNetworkTest` |
| `contract list` called a damaged JAR installed. | It read only file names. | It checks the hash, and says `missing`. `ContractStoreTest` |
| An upgrade of a contract failed if its JAR's policy named a former member. | That unused policy was parsed. | It is ignored. |
| A newcomer could not sign a proposal that also removed a member of its name. | Signers and approval files go by name. | `propose` refuses, and names the two steps. |
| Under the systemd unit, a linked archive was read-only. | `ProtectSystem=strict` | `ReadWritePaths=` names the link. Not run under systemd. |
| The alerts' test did not run in CI. | No promtool. | `bin/test` unpacks Debian's. conda-forge's `prometheus` does not include it. |
