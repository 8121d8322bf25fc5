# Partly open: the guard against a damaged fence was optional

## Found by

A review of the limits that the manual and the journal admitted.

## How it showed

With no event triggers, turning row-level security off showed erased rows. So did a view whose owner came to bypass it.

## Cause

Only a `keep` rule required the triggers, and only `attach` bound views.

## Fix

No attach finishes without them, and their loss is a fault. The agent sets `security_invoker` on such a view if it may. If readers
lose access by that, the view stays a fault, and gets its owner's rights back once the fence binds that owner.

## Cost

A server that allows no event triggers cannot be attached.

## What is still open

A superuser can turn the triggers off, or change a role, for which none fires. The server then runs no code of the fence's, either in that
statement or in the read. A view that the agent has no right to alter stays open, as a fault.

For views, a fix remains to be tried. `attach` and the event triggers could set `security_invoker` on every view of a personal table beforehand.
A view whose readers would lose access by that would have to be refused or filtered.

## Test

`DriftTest.theEventTriggersAreRequiredThoughNoTableKeepsRows` and `theAgentBindsAViewWhoseOwnerHasComeToBypassTheFence`.
`ViewsTest.theAgentClosesSuchAViewUntilItsOwnerIsBoundAgain` covers a view whose readers lose access.
`BeyondTheFenceTest.aViewShowsNoErasedRowOnceItsOwnerBypassesRowLevelSecurity` is expected to fail.
