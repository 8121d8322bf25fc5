# A table's owner could have the event triggers pass over its statements

## Found by

A developer who tried a lead that the fixes for 0.5.0 had left.

## How it showed

After `SET cenotaph.changing = on`, the owner could turn off the forcing of row-level security.

## Cause

The fence knew its own statements by that setting alone, and any role can change it.

## Fix

The setting counts only for a member of the agent's role, or while the call stack shows one of the event triggers.

## Cost

None.

## What is still open

An owner who forges that stack in a statement's text still passes, until the agent's next survey. That is within [open-5](open-5-optional-event-triggers.md).

## Test

`DriftTest.aTablesOwnerCannotPassForTheAgent`
