# An idle network, then peak load without a ramp.
seed: 12
phases:
  - {duration_s: 20, rate: 10}
  - {duration_s: 60, rate: 12000}
