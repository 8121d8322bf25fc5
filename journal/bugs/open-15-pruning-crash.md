# The cause of the crash of PostgreSQL 18.6, and where apps could meet it

## Found by

A review of the caveats in the manual of release 0.4.0.

## How it showed

See [pg10-2](pg10-2-back-fill-crashes-postgresql-18.md). Its cause was a guess, and apps' connections still pruned partitions.

## Cause

With no Cenotaph, and with `MALLOC_PERTURB_` set for the server, `UPDATE c SET v = (SELECT v FROM p WHERE p.id = c.id FOR KEY
SHARE)` crashed it once the look-up had waited for a change of key. `p` was partitioned. The server's recheck of an updated row
borrows the pruning state, and the next row's look-up seems to use memory that the recheck has freed.

In one try each, there was no crash with pruning off, with one outer row, or with look-ups by a variable, as the judge's are.

## Fix

Every function that locks parents by a row's column turns pruning off itself. One did so only for tables with several links.

## Cost

Settling a pending row probes every partition of its parent.

## What else was considered

Without `MALLOC_PERTURB_`, and with hash partitions, the same statements did not crash.

## Test

`OrdinaryAppsTest.noFunctionPrunesPartitionsWhileItLocksEachRowsParent`
