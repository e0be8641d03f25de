# One ticket was issued twice in two spellings

**Found by** a tester (a model). `2026.1040` and `2026-1040` were both issued, and so were `T12` and `T12.0`, while
`26.01` was refused as a duplicate of `26.10`. An import issued `10-2026` again as a spreadsheet's `Oct-26`.

**Cause.** A point is a separator to a person and a decimal point to a spreadsheet. One canonical form cannot serve
both, since `26.10` equals `26-10` and `26.1`, which differ. The import knew only dates that start with the day.

**Fix.** Grain version 3 compares spellings, and reads the keys of both senses, so concurrent issues still conflict.
Different tickets with one canonical form get a chain of keys. Lots of versions 1 and 2 stay where they are, and are
found under their old keys. The import uses the same comparison, and refuses a month with a year.

Storing `26.10` under `26-10` was rejected: an issue of `26.1` would then have to read `26-10`, `26-100` and so on.

**Cost.** A ticket of two numbers that ends in 0 records a second read. A ticket with letters needs one unrecorded
look-up for lots of version 2, or up to 28 if it has two numbers. `T26.10` and `T26.1` are now one ticket.

**Tests.** `TicketsTest`, `ImportPlannerTest.namesTheRowAndTheCause`.
