# Read-only configuration, device keys, the image and the chart

## One writable directory

A node wrote `data/`, `node.pid`, `updates.bin`, `warm-up/`, `aot-cache/`, `contracts/` and a fetched or archived
`initial-state.bin` beside its keys. About forty places take a node's or an organization's path, in the audit too.

| Option | Result |
|---|---|
| A setting `state_directory` | Every reader of `updates.bin` needs two paths and a merge, and so do backup, restore and the audit. Not built. |
| An init container that copies the secret | A renewed certificate needs a restart, keys land on the data volume, and it helps only in Kubernetes. Not built. |
| Links from the writable directory to the configuration | Chosen. One class, and the result is an ordinary directory. `updates.bin` is the only file that both sides have; the later one wins. |

The links name the mounted path and not the real one, since Kubernetes updates a volume by replacing its `..data` link.

## The environment

Reading variables in `NodeSettingsFile` itself would have been wrong: the warm-up's scratch nodes run in the same
process, and `cluster status` reads all nodes' files. Only the node of `NodeDirectory.ofProcess` has overrides.
For the same reason an address override is keyed by address: a scratch node can have a real node's name.

The first version refused a node's variables in a gateway. An image has one environment for all programs, so each
server now accepts the others' variables.

## Device keys

The JDK's SunPKCS11 provider has no Ed25519, so the signer uses `ipkcs11wrapper`, which logs to standard output
unless it is given a logger. The key file holds a URI, because rotation already moves key files durably through
`next/` and `retired/`, and needed no change. The URI also states the public key: `member sync` reads every waiting
key, and must not need a recovery token that lies in a safe.

A client looks for a rotated admin key every 10 ms, and so would lock a token with a wrong PIN at once. A process
therefore remembers each refused PIN.

The first version threw a device's failure on the client's event loop. The other identities' operations of that
round then waited for their timeouts, and a cancellation was lost. Returning an invalid signature instead would have
needed no change in the SDK, but peers answer it with `UNAUTHORIZED`, which is final, and a reader's credential is
cached. The SDK now handles `SignerException` wherever an identity signs; `SignerFaultTest` failed in all four cases before.

## The image

Jib needs a base image, and so a registry. The script unpacks Debian's packages instead, which apt resolves against
an empty status file, and `umoci` adds three tar files with fixed times and owners. It copies the whole JDK: a smaller
runtime from `jlink` could make an installed contract fail on one member's peers only.

Two clones of one commit gave the same release archive once the POM had a fixed `outputTimestamp`. Root and an unprivileged user got the same image digest. The layout has 262 MiB.
The test turns the warm-up off. One run with it, at commit 65df5cd4, also created the AOT caches in the containers.
It showed `member.lock` in a gateway's volume, which the list of written files had lacked.

## The chart

One StatefulSet for all peers would roll by itself, but it ties a key to an ordinal: removing a node in the middle
would hand a volume to another identity, and every pod would mount every key. Each node is therefore a set of its own,
with `OnDelete`, since otherwise an upgrade restarts all of them at once.

A secret's keys are flat, and a volume cannot be mounted inside a secret's. The generated values therefore list each file's
path. Tokens are flat already and have a secret of their own, so that a new one needs no restart.
