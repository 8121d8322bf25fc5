# A row that was committed while its referrer's transaction was open stayed nobody's

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

One request linked an upload under a deferred foreign key, and another stored it. Ann's erasure left it.

## Cause

The claim found no row, and never looked again.

## Fix

It is made again at the commit, after the foreign key's check. The row also takes a referrer's owner who was erased meanwhile,
whose sweep is waiting for that transaction.

## Cost

One more look-up for each write of a referrer. The first fix caused [marks-1](marks-1-back-fill-then-alter.md).

## Test

`OutcomesTest.aRowThatIsCommittedAfterItsReferrerWasWrittenGoesToo`
