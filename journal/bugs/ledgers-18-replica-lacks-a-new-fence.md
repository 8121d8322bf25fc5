# A lagging replica shows a new table's erased rows

## Found by

An independent tester of PostgreSQL.

## How it shows

A listed replica's replay pauses between a table's creation and its attach. It shows that table's rows after an acknowledgement, and the erasure stays partial. This was the known limit L11.

## Cause

The replica has none of the fence's code on that table, so no lease closes it.

## What was considered

It is open, and `StandbysTest` has its marked case. No fix was built. Only the authority could hold the acknowledgement, since a store that does not report just loses its lease. That needs a new kind of report, and would stop every erasure for one replica. Sealing each table as it is created would close it on the replica too, but on the primary as well until it is classified.
