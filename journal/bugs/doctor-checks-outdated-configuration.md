# `doctor` on a member's directory checked the nodes of an outdated configuration

**Found by** a tester (a model), on real processes. After another member had submitted a change of nodes, `doctor` passed while the
added peer was down, and later failed a healthy network because the removed peer did not answer.

**Cause.** It read only the directory's `updates.bin`, which changes only when a command or client of that member fetches updates.

**Fix.** `ConfigurationFinder` takes the newest verified updates of the local nodes, and then asks the peers for later ones, all in memory.
The local files alone would have passed the tester's script, but a member's nodes usually run on other hosts. Foreign peers are
asked only if no own peer answers, because one could send an approved update that was never ordered.

**Test.** `DoctorCommandTest`; three of its five cases failed before, and each checks that no file changes. The tester's script passes, also
for a copy of the member's directory without `nodes/`.

**Cost.** One more round of calls, or two after a missed update. A peer that drops packets adds `--timeout-s` to each.
