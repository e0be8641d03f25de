# overload.yaml, two steps towards saturation, and then peak load in phases for injected faults.
seed: 23
phases:
  - {duration_s: 45, rate: 2000, end_rate: 30000, warmup: true}
  - {duration_s: 15, rate: 30000, warmup: true}
  - {duration_s: 60, rate: 30000}
  - {duration_s: 60, rate: 75000}
  - {duration_s: 20, rate: 12000}
  - {duration_s: 25, rate: 36000}
  - {duration_s: 25, rate: 42000}
  - {duration_s: 10, rate: 12000, warmup: true}
  - {duration_s: 40, rate: 12000} # No fault: the reference for what follows.
  - {duration_s: 70, rate: 12000} # From second 300: lying orderers.
  - {duration_s: 120, rate: 12000} # From second 370: peers catch up.
  - {duration_s: 60, rate: 12000}
  - {duration_s: 120, rate: 12000}
