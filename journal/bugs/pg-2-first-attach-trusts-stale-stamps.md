# A first attach took stamps that no fence had kept

## Found by

A tester of the PostgreSQL connector suspected it by reading, and a developer reproduced it.

## How it showed

A table had a `cenotaph_owner` that named the wrong subject, as an abandoned upgrade can leave it. The attach succeeded.

## Cause

The back-fill passes over a row that has a stamp.

## Fix

A first attach refuses such a column if it has values.

## Cost

The team must drop the column, or accept the table.

## Test

`GoingBackTest.aFirstAttachTrustsNoStampThatWasLeftWithoutAFence`
