# PostgreSQL: checking the rules after every migration

Many bugs had one cause: only `attach` checked the rules against the tables. Two testers each found migrations after which a sweep left
values behind and still confirmed.

## The rule

A change is harmless if `attach`'s own checks still pass, and `attach` would still generate the same SQL. `Drift` tests both whenever a hash
of the catalogue changes. A failed check is a fault. Different SQL has the agent renew that table's fence.

A survey alone comes too early, because a migration can commit between it and the batch, and an anonymized row cannot be found again. So each
batch asks `SweepGate` once it has locked the tables. That costs it one more query of the catalogue, which was not measured.

A stored fingerprint of columns, constraints and triggers was the first plan. It would have been a second list of what the checks read, and
would have gone stale in the same way. Only what no check can work out is stored: each rule's column numbers, and the hash of its SQL.

Two of `attach`'s refusals are left out, since each already keeps the erasures concerned partial and harms no other. They are a new foreign key
to a subject, and a subscription whose role the fence binds.

## Telling a new column from an old one

A trigger that names the column would show a rename, but would also forbid widening it. A recorded number changes in a restore. But a restore makes a new
table and can only lower the number, while a new column has a higher one.

## Other finds of the earlier of those testers

| What was done | What happened | Fix | Test |
|---|---|---|---|
| A detached partition was attached to an archive table. | The archive showed its hidden rows. | Any new parent of a fenced table is closed. | `DetachedPartitionsTest` |
| A subject column was replaced by a copy. | The copy missed hidden rows, which then showed as nobody's. | A repair refuses a replaced column, and `attach` refuses its empty rows. | `ReplacedColumnsTest` |

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

`fill_hidden` gives one value to each hidden row that has a null in the column. Only the table's owner may call it, and your triggers do not run. It does nothing in a table that is not fenced yet, as during a trial. For a column that the rule or a foreign key names, or for values that differ between hidden rows, take the fence off.

When one link replaces another, a row keeps its owners if the new link leads to nobody, or is a copy of the old link's reusable key.

Rows that are anonymized already lose any column that is added to `anonymize`. `carry_each_row` does nothing after a call of `carry`. The statements of `attach --after` may not drop a personal table.
