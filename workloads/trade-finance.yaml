# The headline mix with loans, letters of credit, shipments, payments and cross-bank settlements.
key_count: 10000000
phases:
  - {duration_s: 60, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 60, rate: 12000}
mix: {loan: 5, letter_of_credit: 3, shipment: 5, transfer_cash: 20, rejected_payment: 2, atomic_payment: 1}
cross_bank_fraction: 0.3
