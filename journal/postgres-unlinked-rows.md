# Rows with no link in PostgreSQL

## The problem

A row with a null link is nobody's, so the fence admits it. Testers brought erased rows back that way (ledgers-1 to 3, 5 and 6). The
only sign that such a row is a late copy is its primary key, and the record of swept keys had gaps.

## The rule

The sweep records the primary key of every row that may have changed hands. The key is checked once the new row is stored, and each
agent keeps the record on its disk.

| Question | Options | Choice |
|---|---|---|
| Which keys? | Those from a sequence or a UUID; those of integers; all | All. An app's own ids and text ids are as common as seat numbers, and a wrong refusal names its remedy while a wrong acceptance is silent. |
| How does a team say that keys are reused? | A new field in the rule; the key's name in `accept` | `accept`, since 0.6.0 could not read a rule with a new field. |
| How do agents follow the record? | A numbered column in `swept_key`; a log beside it | The log. A new column needs a lock that waits for apps' transactions. |
| Whose is a trigger's row with no link? | Refuse it; give it the firing row's owners | The owners. A refusal would break `ON DELETE SET NULL` beside any history. |

Only a table with a team's update or delete trigger gets the triggers that note a firing row's owners. So a history that is written
in the second between a new trigger and the agent's next survey is still nobody's.

## No new format

The new triggers come last in a table's script. `FenceScript.extend` adds just those and replaces the functions, which waits for no
reader. That also ended ledgers-26.

## What it costs

A sweep of a table whose links can all be null locks each row and writes its key, where it used to delete in bulk. The record takes
about 150 bytes a row for good. An insert with no link, or any insert into a table with `moves`, computes a digest once that table has a
swept key.
