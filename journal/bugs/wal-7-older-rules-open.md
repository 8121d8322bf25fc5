# A database that came back with older rules opened

## Found by

An independent tester of PostgreSQL failovers.

## How it showed

A promotion lost a new link. Apps read Ann's address after her erasure, and a late write was accepted.

## Cause

The fault stopped sweeps. Only an unswept erasure, if there was one, withheld the lease.

## Fix

The agent grants no lease while the rules are older than it has seen.

## Cost

One more query for each renewal. Such a database is closed until it is attached, as the manual already said.

## Test

`GoingBackTest.oneWithOlderRulesStaysClosedUntilItIsAttached`
