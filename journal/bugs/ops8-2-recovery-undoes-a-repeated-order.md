# A recovery undid a resumption that had changed nothing on old disks

## Found by

An independent tester who tried to break the fix of brk7-2.

## How it showed

A lost history had paused a store and raised its limit. On put-back disks the operator resumed it and set the old limit, which those disks already said. After `recover` it was paused, at the high limit.

## Cause

The directives are dated only when their value changes, and the recovery compared those dates.

## Fix

The recovery also counts each disk's last such event.

## Test

`SurvivingOrdersTest.aLaterOrderStandsThoughItChangedNothingOnTheDisks`, and the tester's script.

## Cost

Every recovery reads the operators' events once.

## What failed

Dating every order was rejected: logs that are replayed would give other directives than they did.
