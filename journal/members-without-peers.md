# Members without peers count in `TrustRule`

**Lead**, from a tester, which is a model: if a third or fewer of the members run peers, no snapshot is accepted. The same holds for a backfill.

**Decision.** No change; this is an argument, and nothing was run. The rule needs one correct signer while up to a third of the members are faulty.
Nothing says that the faulty ones are those without peers. Of seven members, let two run peers and one of them lie: a rule over those two would accept the
liar's flags alone, for a peer that repairs its log. No count of signers excludes that while those with peers are a third or fewer.

**Consequence.** Such a peer replays, which needs one source and trusts nobody. It costs time, and gives no wrong answer.
