# Adding a child and saving its parent deadlocked

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

Two workers made 26 commits in 15 s, with 15 deadlocks. A plain database made 12,581.

## Cause

The judge locked the parent `FOR KEY SHARE`, and the fence had put the subject column in a unique index. Before a row trigger, the
server picks its lock by the columns that are set, and not by their values. So an ORM's save took `FOR UPDATE`.

## Fix

That index now has only columns that no app sets. A subject link's stamp goes between null and empty at each move, which the
server sees as a change of key.

A save that lists a unique column of the team's own deadlocked in the same way. So a child takes no lock on a parent that only a
sweep could give other owners. The tester's script then made 15,452 commits, with no error.

## Cost

The upgrade builds each parent's index anew. A parent that is nobody's is looked up twice. What is left is
[pgapp-38](pgapp-38-save-of-a-unique-column-waits.md).

## What else was considered

The tester proposed dropping the index, and locking the parent at a move. [The prototype](../postgres-stamps.md) had lost a race that way. Leaving the lock out under a key that can be reused failed two cases of
`ReusedKeysTest`, so those keep it.

## Test

`OrdinaryAppsTest.savingAParentDoesNotWaitForTheWriterOfAChild`, `norIfTheSaveListsAUniqueColumn` and
`eachMoveStillWaitsForTheWriterOfAChild`
