# A restored subscriber would confirm without its publisher's sweep

## Found by

A tester of the PostgreSQL connector suspected it by reading, and a developer reproduced it.

## How it showed

A subscription with no tables, as a dump leaves it, was no fault. No real dump of a subscriber was tried.

## Cause

The agent knew subscribed tables only by `pg_subscription_rel`.

## Fix

A subscription that has brought markers and now has no tables is a fault.

## Cost

The operator must refresh or drop it.

## Test

`GoingBackTest.aSubscriptionThatHasLostItsTablesIsAFault`
