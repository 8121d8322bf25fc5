# A key's former holder kept other people's rows, or lost their own

## Found by

A second independent tester of the connectors, who was asked to break the fix of known-2. This covers conn2-6 and three cases of conn2-5.

## How it showed

- Ann gave up a phone number, and its row was deleted. Bob's later row for it was in her export, and her erasure deleted it. If she was erased first,
  his insert got `CE001`.
- Bob took her old address in an older snapshot. She stayed its holder too, so his erasure left his mail.
- Two customers left one address at once, a child was inserted while its parent was deleted, or a parent lost its subject. The rows had no owner.

## Cause

The fix of known-2 noted and dropped former holders only in the parent's trigger, by what that transaction could see, and only when the key changed.

## Fix

- The holder is noted whether or not rows are visible, and also when the parent loses its last owner. It is dropped for another holder only if nobody
  is changing that one's row.
- An entry that leads to no row is dropped by the next insert under its key, by its subject's sweep, or by the agent after ten minutes (`FormerKeys`).
- A transaction with an old snapshot notes each key that it takes in `cenotaph.retaken`, which voids earlier entries. Without that,
  `FormerHoldersTest.evenIfThatTransactionLeavesItAgain` fails, though readers also look for a present holder.

## Test

`FormerHoldersTest`.

## Cost

Under a join with no foreign key to the parent, each delete of a parent writes a row, and so does each insert above `READ COMMITTED`. Not measured.

## What failed

Two cases of conn2-5 stay open, and are described under known-2. Locking the parent for each insert of a child was dropped on paper, since it would
make writers wait and deadlock.
