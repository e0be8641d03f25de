# Replaced admin keys and removed roles still worked

**Found by** a tester (a model).

**Symptom.** After a confirmed rotation, the old admin key enrolled an identity through a cut-off peer. A deposit that
was delayed on its way to the orderers was valid after the update that removed the role `bank`.

**Cause.** Keys and roles are in the configuration. Endorsers read them, but validators checked only reads of the state.

**Fix.** Under rules version 3, a result names the last update that changed any organization, and is
`CONFIGURATION_CHANGED` after a later one. Naming the whole configuration would void transactions at every change of a
limit or a node. Naming only the creator's entry would miss the roles of other parties.

**Cost.** Transactions in flight during such an update run again. After the first such update, each result has about 2
bytes more.

**Tests.** `ValidityRulesTest.resultIsValidOnlyForTheMembersThatItsEndorsersKnew`, `PipelineEquivalenceTest`.
