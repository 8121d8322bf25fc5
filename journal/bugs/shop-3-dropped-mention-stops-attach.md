# After a mention's column was dropped, `attach` refused its table

## Found by

An independent tester of PostgreSQL under a Django app.

## How it showed

A migration dropped a `reference` column of a table that had an anonymized row. `attach` said that rows would become nobody's, and the table stayed closed.

## Cause

`Census` gave up its count of the old owners when any link had lost its column, even a link that owns nothing.

## Fix

It looks only at the links that own.

## Cost

None.

## Test

`ChangedLinksTest.aMentionsColumnIsDroppedThoughARowIsNobodys`, which failed without the fix
