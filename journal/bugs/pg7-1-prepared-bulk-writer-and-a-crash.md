# After a crash, an erasure completed past a prepared bulk writer

## Found by

An independent tester who tried to break the fix of known-20, which caused it.

## How it showed

A transaction wrote 100 subjects' rows and was prepared, and the server crashed. The 90th subject's erasure completed with nothing
found, and `COMMIT PREPARED` then stored her rows.

## Cause

The table in which a bulk writer lists its subjects was unlogged. Recovery emptied it, and kept the transaction.

## Fix

The table is logged.

## Test

`LongWritersTest.whatAPreparedOneListedOutlastsACrash`.

## Cost

A transaction writes one more logged row for each subject or key past its 32nd. Not measured.

## What failed

Nothing.
