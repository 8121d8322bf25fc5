# Renaming an enum value turned off a link's condition

## Found by

An independent tester of the PostgreSQL connector, who worked as an app.

## How it showed

New rows were nobody's, and outlasted a complete erasure.

## Cause

The condition compares texts, and nothing watched the type.

## Fix

The event trigger refuses that rename, and points to `attach --after`. A missing value is also a fault. A fault alone was not enough, since
late writes would be accepted meanwhile.

## Cost

The event triggers must be created anew.

## Test

`ReplacedColumnsTest.aRenamedValueOfALinksConditionIsAFaultUntilItsRowsAreStamped`.
