# A save that lists a unique column waits for the writers of its children

## Found by

The developer who fixed [pgapp-20](pgapp-20-saving-a-parent-deadlocks.md), while looking for its cause elsewhere.

## How it showed

With a child's foreign key checked and its transaction open, `UPDATE pots SET iban = iban` waits. In a plain database it does not.
Two transactions that each do both deadlock.

## Cause

For a table with any `BEFORE UPDATE` row trigger, the server locks the row first, and picks the lock by the columns that are set.
The judge is such a trigger.

## Fix

It is open. The fence's own lock is gone where a parent cannot move, but a foreign key's lock is the server's. Only a judge that
runs after the update would end it, and that would have to write each changed stamp in a second update.

No narrower trigger can help, since the server takes that lock before it looks at a trigger's columns or condition. A judge that runs
afterwards has not been built. The stamps' constraints, `RETURNING` and the moves between partitions all need the stamp in the first write.

## Test

`OrdinaryAppsTest.norIfTheChildsForeignKeyHasBeenChecked`, which is expected to fail
