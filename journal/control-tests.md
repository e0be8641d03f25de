# Tests of limits, sign-in and device keys

This is model-tested, by a model that wrote none of the code. It followed the manual on real processes, at 61b9cbb7 with the change of cf5a25d2 applied.

## Method

Four members with two peers each, and four `bft` orderers, on one loaded machine. One member had up to ten gateways. One of those ran on a copy of the
directory through `--config-dir`, with all settings from the environment. Users signed in at `oidc-provider` on loopback, and the approver's key was in SoftHSM 2.6.

For 45 s, six clients sent 434 payments through random gateways and collectors. Each of the 215 above the threshold then got two approvals, a decline and
a repeat at the same time. Each of the member's peers was killed once with SIGKILL, and restarted. The clients' answers were compared with each other, the balance and the access logs.

## Promises that held

| Promise | Tried with |
|---|---|
| Limits hold on every path | One cent above each bound; atomic transactions, batches, CSV deals, collectors, a confined identity; `price_per_bushel`, deposits and withdrawals |
| A request has one outcome | The run above: 209 approved and 6 declined, and the debit was the exact sum. The audit passed. |
| Only a suitable second identity approves | The requester, a read-only user, a confined identity, a missing role, a requester that was enrolled again |
| A revocation holds at every gateway | A batch item, a stream, a confined identity, a restart with both peers down, a suspended member, a gateway with a replaced admin key |
| Logs name requests, and hold no amount or token | 1,726 lines for the run's 1,726 requests; a search of the gateways' and nodes' logs |
| Keys can stay in a device | A rotation of the admin and recovery keys into SoftHSM under a running gateway, and then an approval |
| Certificates reload, and a gateway drains | A wrong key, an empty file, a missing one, and a change from RSA to ECDSA with a byte order mark and CRLF; readiness during the delay |

## Findings

None lost data, passed a limit or admitted a revoked token.

| Finding | Result |
|---|---|
| With a wrong PIN, a provider's user was told to enroll again, and no log had the cause. | Fixed: 500, with the cause in the log |
| The access log had no sign-ins, and did not name a genuine user whom the gateway refused. | Fixed |
| With a port in `X-Forwarded-For`, the log named the proxy. | Fixed |
| An OIDC file with only `---` or an empty rule gave a `NullPointerException`. Empty credential files, `rules: []`, `access: 1` and a malformed identity were accepted. | Fixed |
| A byte order mark in a PIN file reached the token as a wrong PIN, which costs one of its tries. | Fixed |
| Unknown paths and methods under `/v1` are not logged. Deals keep the letter case of names. `token list` shows a token that was revoked through the ledger. | The manual now says so. |
| For one of the 215 requests, another gateway answered that it does not exist, since its peer was behind. The 428 has no height for `Min-Height`. | Open; the manual says to repeat the call. |
| The requester of a declined operation reads "the caller cancelled the reference". Only `approval show` says who declined. | Open |

## Not tested

Permits and installed contracts under limits; loans, credits and reversals; a request's expiry; the console's approvals; a real reverse proxy; the rotation of the
access log; nodes with `--config-dir`; the image and the chart. All programs ran as root, so no file permission was enforced.
