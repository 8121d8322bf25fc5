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

A read through such a view is also refused, with no agent. The planner works out the constant expressions in a table's extended statistics for
every plan, whether or not a policy applies. So each table with a view gets a statistics object on `refuse_open_views()`. That function fails
the plan if the session holds a lock on a view that is open to apps. A plan that was made earlier still has the policy in it.

## Cost

A server that allows no event triggers cannot be attached. Each plan for a table that has a view runs one more query of the catalogue.
The guard rests on how the planner works, which PostgreSQL does not promise. `ViewsTest` shows it on versions 15 and 18.

## What else was considered

Setting `security_invoker` on every view beforehand takes a view from each reader who has no right to its tables, which is a main use of views.
Setting it only where nobody loses would leave those views open, and would have to be undone at later grants. Adding a filter to a view
changes its definition, which frameworks dump and compare.

## What is still open

A `REPEATABLE READ` or `SERIALIZABLE` transaction that began before the change to the role reads the old `pg_roles`, while its planner goes by
the new one. It passes the guard until the agent closes the view, and for as long as it lasts if the agent may not.

A superuser can also turn the triggers off, which is [known-11](known-11-fence-damaged-with-no-event-trigger.md).

## Test

`DriftTest.theEventTriggersAreRequiredThoughNoTableKeepsRows` and `theAgentBindsAViewWhoseOwnerHasComeToBypassTheFence`.
In `ViewsTest`, `oneThatARoleHasOpenedIsRefusedWithNoAgent` takes the place of the old expected failure, and
`soIsOneThatAMembershipHasOpenedInARestoredDatabase` failed without the guard.
`BeyondTheFenceTest.anOlderSnapshotGetsNoErasedRowThroughAViewThatARoleHasOpened` is expected to fail.
