# The guard against a damaged fence was optional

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

A `REPEATABLE READ` or `SERIALIZABLE` transaction reads the old `pg_roles`, while its planner goes by the new one. So if it holds a lock on a view,
the guard also asks through the second connection. That covers a view which is newer than the snapshot too.

## Cost

A server that allows no event triggers cannot be attached. Each plan for a table that has a view runs one more query of the catalogue.
Such a transaction needs a second connection once it has read a view, and gets `40001` if there is no room for one.
That connection outlasts the commit by a second, so a tester saw 22 of a pool's 24 sessions get `40001` on a nearly full server.
The guard rests on how the planner works, which PostgreSQL does not promise. `ViewsTest` shows it on versions 15 and 18.

## What else was considered

Setting `security_invoker` on every view beforehand takes a view from each reader who has no right to its tables, which is a main use of views.
Setting it only where nobody loses would leave those views open, and would have to be undone at later grants. Adding a filter to a view
changes its definition, which frameworks dump and compare.

The server has no function that says whether another role bypasses row-level security now, so the first connection cannot find that out.

A superuser can still turn the triggers off, which is [known-11](known-11-fence-damaged-with-no-event-trigger.md).

## Test

`DriftTest.theEventTriggersAreRequiredThoughNoTableKeepsRows` and `theAgentBindsAViewWhoseOwnerHasComeToBypassTheFence`.
In `ViewsTest`, `oneThatARoleHasOpenedIsRefusedWithNoAgent` takes the place of the old expected failure, and
`soIsOneThatAMembershipHasOpenedInARestoredDatabase` failed without the guard.
`alsoInATransactionThatBeganEarlier` takes the place of the last expected failure. Both its cases failed without the second question.
