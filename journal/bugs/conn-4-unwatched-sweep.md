# A sweep's side effects went unchecked if it changed none of its own rows

## Found by

An independent tester of the connectors. Only the find's headline survived, so the case below is a reconstruction.

## How it showed

With no event trigger, the team added a trigger that updates other rows and cancels the delete. The next sweep committed those updates.

## Cause

A batch checked that its guard had been in place only if it had removed a row.

## Fix

It checks whenever its transaction has written or locked anything. The check includes a guard that is disabled.

## Test

`SweepTriggersTest.norDoesANewTriggerThatKeepsTheRowsWhichWereToGo`.

## Cost

None known.

## What failed

Nothing that was recorded.
