# A gradual slowdown caused refusals

**Found by.** A developer, which is a model.

**Symptom.** A network whose delay rose to 1.8 s within 5 s refused over half of the load for 5 to 20 s, at half its capacity.

**Cause.** Only a gap in the completions, or refusals that did not help, raised the base delay.

**Fix.** So do completions that fall behind their usual rate. [One rule](../delay-is-not-overload.md#one-rule) has the figures.

**Cost.** A lasting loss of capacity is refused up to 2 s later, once.

**Test.** `SharedDelayTest.refusesNothingInAGradualSlowdownOfTwoSeconds`.
