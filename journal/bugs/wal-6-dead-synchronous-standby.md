# A dead synchronous standby closed the database, though apps committed locally

## Found by

An independent tester of PostgreSQL failovers.

## How it showed

Reads got `CE002`, and a write had no answer in 30 s.

## Cause

The agent and the fence's second connection forced `synchronous_commit = on`.

## Fix

Both use `local`. The agent already makes up for what a promotion loses.

## Cost

The first fix covered commands too, which was [keys-1](keys-1-synchronous-failover-loses-a-migration.md).

## Test

`FailoverTest.neitherTheAgentNorARefusalWaitsForASynchronousStandby` checks the two settings. Only the tester's script has a dead standby.
