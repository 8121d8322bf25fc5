# PostgreSQL could go back across no erasure, and leave `nothing_found` possible

## Found by

It was what [an earlier fix](agents-8-nothing-found-after-external-loss.md) left.

## How it showed

A subject's rows were lost by a restore, and her erasure could then say that she had none.

## Cause

A loss was noticed only if the saved progress went back.

## Fix

The agent reports a loss unless the database has only been restarted cleanly. See [keys-9](keys-9-crash-gives-keys-out-again.md). The flag stays in the history, so an agent that dies before its report loses nothing.

## Cost

After any crash, restore or promotion, no later erasure says `nothing_found`. A machine that is put back together with its memory is not noticed, nor is the restore of one table.

## Test

`FailoverTest.goingBackAcrossNoErasureIsALoss` and `PostgresFailoverTest`.

The first was seen to fail when the engine reported no loss. `FailoverTest.soIsTheRestoreOfOneTable` is expected to fail.

## What is left to try

None of this was built. A table that `pg_restore --clean` replaces has a new oid, which the history could remember. But an agent reports a loss only as it takes charge, and an attach can mend the table while it runs.
So each sweep would have to compare the oids first. A table that is truncated and loaded again looks like an app's own deletes, and nothing can notice that.

A machine that is put back with its memory keeps its run. A count that the agent raises every few seconds, as for services, would notice it.
