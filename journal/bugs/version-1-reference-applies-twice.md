# A reference of 0.1.0 applied again after the upgrade

**Found by** a tester (a model).

**Symptom.** Without a locale, `invoke --reference Überweisung-17` deposited once under 0.1.0, and again after the upgrade.

**Cause.** The JVM of 0.1.0 decoded each byte outside ASCII as U+FFFD. The launcher of 0.2.0 selects UTF-8, so the same command line named another reference.

**Fix.** The endorser also looks a reference up in that spelling, among the holders of rules version 1 only, and compares
arguments in both spellings. The peer does it, so that every client and look-up agrees.

The same code answered "already committed" to any arguments while the block of a version 1 holder was offline. It now answers
`UNAVAILABLE`, so that another peer is asked.

**Cost.** A second index look-up for a reference outside ASCII. The lost bytes cannot be recovered, so a new reference with the same
replaced spelling as an old one counts as used, as it did under 0.1.0. A repeat under a version 1 reference needs its block.

**Test.** `Version1ReferenceTest`.
