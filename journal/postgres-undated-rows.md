# Rows whose age or owner PostgreSQL cannot tell

## A reopened subject's rows in a table that arrives without generations

`attach` gave such rows the reopened generation. We had chosen that because the other guess deletes a live customer's data. But a table
restored from a dump older than its generation column then brought erased rows back as live, under a complete erasure. The same held for
a restored table with no generation column, and for a restored joined table under a key that the subject has again.

| Option | Why not, or why |
|---|---|
| Take them for old | It destroys the rows of a table that was made after the reopening, and everything after a detach and attach |
| Old if the table was restored, and new otherwise | The subject may have been reopened before the dump, and a table that nobody had listed holds both kinds |
| Date them by `xmin` | A restore writes every row anew |
| Refuse to attach | A first attach has no fences yet, so it cannot know. A restored table would stay closed to everyone for one subject's sake. |
| **Hide them, leave them, and ask** | Only that subject's erasure and exports wait, and neither mistake is made |

The price is that a reopened customer misses those rows until an operator answers. A second erasure settles the matter by itself.

A generation column hides the rows by its default of 1. Joined rows and tables with no column need a policy that calls a function for each
row, so a table has that policy only while it has undated rows. Such rows cannot be marked as old, so the team deletes the old ones.

This does not cover a key that has passed from an erased subject to another, live one. If the joined table alone is restored, its old rows
under that key belong to the new holder. Finding them needs a hash of every row, which `attach` would compute while it holds its locks.

## Rows that an erasure left before their join was attached

0.1.0 followed no joins. After an upgrade, each erasure was verified again, counted zero through a join to a row that was long gone, and
was certified with that table in its coverage. The claim was false, and the only sign was an alert about ownerless rows. Any join that
is attached after an erasure has the same flaw.

Nothing says whose such a row was, so no one erasure can be blamed, and deleting the rows could take some that were never a subject's. They
are a fault that makes every erasure partial until the team deletes them or accepts the table. Refusing the attach would have kept an
upgraded database closed to all customers meanwhile. The search runs before `attach` takes its locks, since it may read the whole table.

Rows that lose their owner later, such as an address that a customer has left, still only raise an alert. No sweep cut them loose.
