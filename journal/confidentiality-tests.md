# Tests of confidential amounts on real processes

Model-tested at 27911d10, by a model that wrote none of the code. The cluster had 4 members with 2 peers and a gateway each,
and 4 `bft` orderers, on a loaded machine. Each scenario ran once. The scripts are not in the repository.

## Load under faults

For 3 minutes, 29 clients withdrew from a nearly empty account, deposited, settled within and across banks, repeated keys and read balances.
A checker computed each balance from the committed operations, and compared it with the 12,801 recorded requests. The faults were:

1. A pause of the bank's first peer, a pause of two orderers, and a kill of that peer. Meanwhile the bank and the owner rotated their encryption keys.
2. The first peers of both were emptied and started with `catch_up_mode: snapshot`. Then their second peers were killed.
3. Both peers of the bank were emptied, and one was restored from a backup from before the rotation.
4. All four peers were killed. Those of the bank were emptied, and one of the owner lost its balance index.

| Promise | Checked | Result |
|---|---|---|
| No overdraft | 3,510 withdrawals; 458 settlements, 128 across banks | Holds |
| "Insufficient funds" is true after its block | 773 | Holds; see finding 1 |
| Bank and owner report the committed balance | 1,497 queries; 673 report rows at random heights | Holds |
| Other members get `null` | 2,836 balances | Holds |
| An equal repeat gets the same outcome | 668 | Holds. Two lacked the rejection's message just after fault 2, as documented for an offline block. |
| A repeat with another amount is refused | 663 | Holds |
| Every operation settles | All | Holds; the slowest took 21.5 s, during fault 4 |

## Other scenarios

| Scenario | Result |
|---|---|
| 300 withdrawals of 1 from 200 by 150 clients, with the bank's first peer paused; again with it killed | 200 commits and 100 rejections each; both guards report 0 |
| Reversals above their deposit; partial repayments and an amendment; a credit that is one cent short | Expected outcomes and balances |
| Enforcement after a partial repayment and an expired dispute, with the borrower's peers down | Takes only the remaining receipt |
| Both peers of the owner lack key 0, and one its balance index | Current balances are right. Repeats, earlier reports and events that need the key are unavailable, and right once it is restored. |
| Each member's 5,620 events, searched for 14 known amounts | Only readers see them. A guard's deltas add up to its report. |
| All node files, logs and the backup, searched for those amounts as decimal text | None found |
| Encrypted rejection messages for a small and the largest amount | Equal sizes |
| `wuhollow audit` with all keys, 6,490 blocks | Passes |

## Findings

1. **A rejection can quote a stale balance.** 101 of the 773 quoted more than the account held at their height, such as 17.32 for 5.73,
   without the suffix "amounts as of height". Suspected cause: a debit does not invalidate the record, and `RejectionRecords` adds the suffix only for a delta.
2. **Small debits delay a large one.** With 1,000 in an account, 24 clients kept withdrawing and depositing 1. A withdrawal of 985 took 12.8 s
   while 905 small ones finished, although the balance covered it in 91 of 112 samples. Others took 6.3 s and 5.4 s, and most at most 0.5 s.
   Suspected cause: `KEY_BUSY` from `Reservations` gives the debit no queue position.

## Not checked

Faulty peers or clients that forge messages; network partitions; power loss; `raft`; upgrades and opening balances; installed contracts;
suspension and successors; votes on disputes; damaged or merged index runs; binary encodings of amounts in files; metrics; the console.
