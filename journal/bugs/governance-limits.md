# Limits of governance that no rule can remove

**Found** in the manual's own limits. These are arguments; nothing was run.

**A successor and a majority can take over a healthy member.** The ledger can tell a healthy member from a failed one only by a
message from it, such as a veto during a waiting period. A majority can remove orderers without their owners' consent, and so
keep any veto out of the blocks. The resulting chain equals, byte for byte, that of a network in which the member has failed,
so any rule that allows the one allows the other. The member's protection is that only it can name a successor, and that none is the default.

**Too few surviving orderer keys end the network.** Nobody can tell lost keys from orderers that are cut off and still commit.
An update that needs no quorum of them would therefore fork the chain in the second case. Nor would peers' consent help, since
one absent peer can hold a confirmed block. The same holds for a client that knows only replaced nodes: it has no address to ask,
and needs a member's `updates.bin`.

**Records that an expelled member guards freeze, also if another member holds them.** There are two kinds: claims on that member,
such as cash at its bank or its receipts, and titles that are pledged or presented to it. Each is also its liability or its
security. If its removal waived its endorsement, a majority could expel a bank and then release its collateral or rewrite its
debts, against the promise that nobody loses an asset without its signature or its successor's. If the removal were refused
while such records exist, any member could make itself irremovable, and orderers would need the state. Nor is the removal the
cause: a member that does not endorse already freezes those records. What does not need the member is released
([grain](../../docs/reference/grain.md)), and a member that is only suspended can still return or be succeeded.

Readmitting a member under its former ID would thaw its records if it cooperates. That was not attempted: loans and credits end
without a former issuer's titles, which would then return as pledged to nothing.

**A later attempt with the bank's consent** (a model; on paper, except for the first row). `FormerMemberTest.cashAtAFormerBankCanStillBePaid` is expected to fail.

| Design | Result |
|---|---|
| End what a majority may already override | Done for [restored pledges](marks-and-pledges-against-the-manual.md). Cash and plain pledges are not overridable. |
| The successor endorses after the expulsion | It can do so before, with the member's ID, peers and keys, for as long as the member stays suspended. Afterwards no peer holds the member's role, and keeping one is that suspension. |
| Move the cash to another bank | It is a claim on the expelled bank. Another bank would owe it without being paid, so that bank's own `deposit_cash` is the only honest form, and exists. |
| Let the owners pay each other without the bank | The bank's peer is the only arbiter of concurrent debits, and the only check of the owner's balance. An owner and two others could create cash. |
