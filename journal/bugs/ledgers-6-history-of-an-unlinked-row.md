# The history of a row with a null link was nobody's

## Found by

An independent tester of PostgreSQL.

## How it showed

After `ON DELETE SET NULL`, a trigger logged the customer's addresses with no subject, and they outlived her erasure.

## Cause

Any row with a null subject was nobody's.

## What failed

It is still open. [A fix](../alternatives/postgres-guessed-owners.patch) gave a trigger's row with no link the owners of the row that fired it. An independent tester of that fix found two ways in which it deleted live rows, so it was taken out.

- A trigger posted an open offer when a worker gave up a shift. The offer became the former worker's, could not be claimed, and went with her erasure.
- A `BEFORE` trigger that returned null left the note of the owners set, and a guest's later row got a stranger's owner.

The second could be mended, but the first could not. A history and an offer look alike, and only the team knows which it is. The rule for triggers could ask about any trigger that inserts a row whose links may all be null.

## Test

`UnlinkedRowsTest.aHistoryGetsTheOwnersOfARowWhoseLinkIsNull` is expected to fail.
