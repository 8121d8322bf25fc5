# One table's `SET DEFAULT` key stopped the clearing of shared rows in every table

## Found by

A developer who tried a lead.

## How it showed

After such a key was added, reads of another table's shared rows got `40001` after an erasure.

## Cause

`LinkCheck` looked at every table, whichever its caller had asked about.

## Fix

It looks at the tables that it is given. The key is still a fault, and still stops sweeps.

## Cost

None.

## Test

`DriftTest.andWhileItsKeyWouldGiveRowsToAnotherOwner`, which failed without the fix
