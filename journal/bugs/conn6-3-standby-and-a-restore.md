# After a takeover and a restore, a write under an erased key was stored

## Found by

An independent tester of the connectors, with two agents.

## How it showed

Ann signed up after the backup, and the first agent swept her. The second took over, and the backup was restored. A mail to her address was then stored and read.

## Cause

Only the agent that swept had her keys on its disk. It gave them back to the database only when it connected, and loading a dump breaks no connection.

## Fix

Keys and erasures are numbered. Each agent copies those after its last number to its own file, in a sweep or while it stands by. It gives the database
what that lacks while it stands by, and in the transaction in which it takes charge (`ErasureRecord`).

## Test

`OldBackupTest.evenByAnAgentThatStoodByDuringTheSweep` and `orThatStoodByWhileADumpWasLoaded`.
`orThatWasDownDuringTheSweep` is expected to fail: neither that agent nor the backup has ever had the key. Closing it would take a third place for the hashes,
such as the authority, which was not tried.

A key that was given back had no number, so a standby did not copy it, and a second restore lost it again (pg8-10, found by an independent tester). Such keys cannot be numbered in turn, since a standby gives keys back beside the
other's sweeps. They now get the number 0, and each record counts those that it gave. An agent copies them all when the others' count has risen, so its file grows by them once for each such restore.
`evenIfItHasStoodBySinceTheOtherGaveTheKeyBack` failed before.

## Cost

One more column and index for recorded keys, and a few small queries at each of a standby's looks. Not measured. Keys that were swept while one agent was
down, or in the moment before its next look, are on the other's disk alone, and come back when that one runs.

## What failed

At first every row of the key table counted for the last number. By reading, an app's write could then have made the standby skip a sweep that had yet to commit.

The remainder was looked at again on paper only, because the subscriber's bugs need no restore and came first. The agent could notice that the store has confirmed erasures
which its own record lacks, but it cannot learn their keys. It could then only refuse every write under a key that has no owner, or stay closed until the other agent
returns, which may be never.

## Ended in 0.4.0

Refusing a late write needs no record of keys. The sections above describe the connector before [owners were stored on the
row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `OldBackupTest.keysThatItNeverHadAreRefusedEvenByAnAgentThatWasDownDuringTheSweep`.
