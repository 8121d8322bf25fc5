# Partly open: with no event trigger, a damaged fence stood open for a second

## Found by

The project's own manual.

## How it showed

After `DISABLE TRIGGER USER`, a stale write to a joined table was stored with no event. After `DROP POLICY`, erased rows show. Each lasts until the
agent's next survey.

## Cause

Only an event trigger runs inside the damaging statement, and only an administrator can add one.

## Fix

The policy now refuses writes with `CE002` while the judge's trigger is off. The test is folded into each plan, so a prepared statement does not pay
for it.

Still open: a dropped policy, writes by roles that bypass row-level security, and a superuser's view that the agent has no right to change.

## Test

`StaleWritersTest.noWriteIsTakenWhileTheJudgeIsDisabled`. `OpenBugsTest.aDroppedPolicyShowsNoErasedRowWithNoEventTrigger` is expected to fail.

## Cost

One look at the catalogue when a write is planned.

## What failed

Nothing was built for reads. A policy is the only thing that PostgreSQL runs for a read of a table, and whatever drops one, or disables row-level
security, would take a second one too.
