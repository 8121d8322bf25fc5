# fives-6: `authority remove` refused a node that was listed as `joining`

## Found by

An independent tester of five members, recoveries and changes of members. An earlier tester had suspected it.

## How it showed

A node caught up while the store nodes were down, and died. Its removal got 409.

## Cause

`MemberLedger` allowed no removal of a counted member until its addition had been witnessed.

## Fix

That node may leave at once. The list is then the one from before the addition, so no lease of two lists ago needs to run out first.

## Cost

The removal has a new field, so the fix waits for `cenotaph upgrade`.

## Test

`MemberListTest.aNodeThatHasCaughtUpCanBeGivenUpBeforeItsAdditionEnds`.
