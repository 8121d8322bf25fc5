# A restore without grants locked every app out

## Found by

An independent tester, who ran a clinic's app on PostgreSQL.

## How it showed

After `pg_restore --no-acl` the database opened, and every query of a personal table got `42501`. There was no alert, and `doctor` found nothing. After `--no-owner` the agent stayed down, and named no way on.

## Cause

The policies need a few rights on the fence's own schema and tables. Only `attach` granted them, and nothing checked them.

## Fix

The agent gives back any that is missing, whenever the catalogue has changed. An agent or command whose role cannot read the fence says who owns it, and to restore again without `--no-owner`.
That reaches the alerts by the fix of [lens-9](lens-9-alert-omits-the-deposed-primary.md).

## Cost

One more query after each change to the catalogue.

## Test

`RestoreOptionsTest`.

Each of its two cases was seen to fail without its part of the fix.
