# The upgrade from 0.4.0 gave up while apps had writes refused

## Found by

The first run of a new check, which upgrades a database of 0.4.0 under load.

## How it showed

`attach` stalled apps again and again for a minute, and then said that a table was in use. With no refused writes it took 3 s.

## Cause

The upgrade locked `cenotaph.attached` before `cenotaph.state`, and the agent locks them the other way round. After a refusal the agent polls every 5 ms, so it was always in between.

## Fix

Every upgrade locks the state before any other of those tables.

## Cost

None.

## Test

`PostgresUpgradeCheck` failed without the fix.
