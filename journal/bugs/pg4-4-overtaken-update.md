# An update that the fence overtook got 42501, with no audit event

## Found by

An independent tester who tried to break the fixes of [known-2](known-2-rows-that-lost-their-parent.md) and
[known-20](known-20-long-transaction-delays-erasures.md).

## How it showed

A transaction wrote one of Ann's rows, and its update of another waited for a row lock while she was erased.

## Cause

On a table with one subject column the policy judges updates. It had shown the old row, and then hid the new one, which the server
reports by itself.

## Fix

An update goes to the trigger whenever its snapshot is older than the newest fence. A fence that comes in the microseconds between
the trigger and the policy can still give that error; nothing is written then.

## Test

`LongWritersTest.aSecondWriteThatTheFenceOvertakesIsRefusedOnTheRecord`.

## Cost

Such a snapshot above `READ COMMITTED` asks on the second connection for each row that it updates. Not measured.

## What failed

Nothing.
