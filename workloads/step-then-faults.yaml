# A step from a trickle to peak load, then one phase each without a fault, with a faulty member and with restarts.
phases:
  - {duration_s: 10, rate: 10, warmup: true}
  - {duration_s: 30, rate: 12000}
  - {duration_s: 30, rate: 12000}
  - {duration_s: 40, rate: 12000}
  - {duration_s: 50, rate: 12000}
