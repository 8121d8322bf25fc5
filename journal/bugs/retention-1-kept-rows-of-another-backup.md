# An erasure stayed complete when a second restore brought kept rows back

## Found by

The seeded simulation of kept rows, at seed 26, after an unrelated fix had moved its timing.

## How it showed

A store kept a row until one date. A restore replaced it by a row with an earlier date, which then fell due, and the erasure was
complete. A second restore brought the first row back, and the erasure stayed complete.

## Cause

The authority remembered a kept row's date only when an inspection found no kept row at all. A date that was replaced by an earlier
one was forgotten, so the node did not recognise its reminder.

## Fix

The date is remembered whenever an erasure's last date falls.

## Test

`KeptRowsTest.keptRowsComeBackOnRecordAfterAnotherBackupsRowsWereKeptInTheirPlace`, and the seed.

## Cost

An old Raft log that holds such a restore now replays to a state with one more erasure to inspect at the store's next start.

## What failed

It first looked like a fault of the new mark in the progress, which had only added one disk write.
