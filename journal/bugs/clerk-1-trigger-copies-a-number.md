# A sweep's trigger kept an erased number or an encoded text

## Found by

A review of the limits that the manual admitted, and a developer who tried their neighbours.

## How it showed

A trigger wrote a deleted row's number, date or hash into an anonymized row, and the erasure completed. Even a plain text got through in
four places: a live subject's new row, a row that mentioned the subject, a co-owner's `owned` column, and an impersonal table that was
updated. A `blank` kept a hash of the former name.

## Cause

The fix of [rules-2](rules-2-trigger-copies-into-an-unlisted-column.md) looked for the erased texts, and let everything else pass. It
watched only some updates of personal tables, and only inserts into the others.

## Fix

The rule is turned round, and no longer looks at the erased values. Each value that a trigger writes into a row which outlasts the sweep
needs [another source](../../docs/postgres-ownership.md#what-a-trigger-may-write), such as the clock or the trigger's own literals.
Otherwise the sweep fails, and names the column. Only that column's own name in `accept` lets it pass, so a table that was accepted for
another reason is still checked.

An update of an impersonal table now counts as an insert does. Where the server counts nothing, as with `track_counts` off, a writer's lock counts.

A `blank` tries its update there and back. A column that returns to its old value is made from the present values alone, and follows the blank.
Any other gets what the triggers give it after the erased values have gone.

## Cost

A harmless trigger of an unusual kind holds an erasure up until its column is accepted. If it runs for a shared row, reads of that row get
`40001` meanwhile. Each row that a trigger may have written costs a dynamic query. Sweeps no longer read the erased rows a second time.

## What came later

A trigger's choice among harmless values can depend on an erased one. See [table-1](table-1-trigger-picks-a-word.md) and
[table-2](table-2-trigger-picks-whether-to-write.md).

## What else was considered

Refusing every write would stop each `updated_at` and each total. Running the batch twice, once with scrambled values, cannot scramble the
links by which triggers find their rows, and misses what they read from other tables.

## Test

`CopiedValuesTest` and `OutcomesTest.norIsOneMadeInAnotherForm`. Each new case of a copy failed without the fix.
