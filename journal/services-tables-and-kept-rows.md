# A service accounts for every table

## The problem

An adoption trial passed `kept=["ledger"]`, as the manual said, and got a signed `complete` beside a name and an IBAN ([estate-1](bugs/estate-1-kept-rows-are-called-gone.md)).
The list only silenced the search for forgotten tables. That search guessed which columns held ids, had been patched several times, and still missed numeric ids under a new name ([outer-16](bugs/outer-16-forgotten-table.md)).
Both come from one gap: the library did not know what each table was.

## The rule

Every table is read by `count`, kept or impersonal. Otherwise there is no count. About 300 lines of guessing went from the two libraries, and no count samples or scans another table now.

### How the library knows what `count` read

| Option | Outcome |
|---|---|
| The team lists its counted tables too | Rejected. A migration could add a table to the list and not to the query. |
| The old pattern for `FROM name` | Rejected. It took `archive.notes` for `notes` as well, believed comments, and missed `FROM a, b`. It stays only because stored tallies hold its digest. |
| PostgreSQL's `pg_locks` | Chosen there. A transaction holds a lock on each table that it has read, through views, functions and composed statements alike. |
| SQLite's authorizer | Rejected on paper. It would replace the app's own on a pooled connection. |
| MySQL's `metadata_locks` | Rejected on paper. An app's user seldom may read `performance_schema`. |
| A small scanner of the statements | Chosen for those two. A table that it misses gives a refusal. |

Names take no wildcard except `schema.*`. With `django_*`, the next migration's table would pass unseen, and `django_session` names people.

### Kept rows

A kept table brings its own count, since its rows may reach the subject by a join. A name alone cannot be counted. It is taken as unlisted and not refused at start-up, so an upgraded service goes on taking payments while its erasures wait.

`/count` gives `retained: [{table, rows, why}]`, to which a date can be added later. The hub passes it along the path that PostgreSQL's agent uses, so the authority's state machine did not change, and no feature level is needed.

That path wants durable reminders in the store, and a service has no place for them. Three things replace them:

- The hub keeps one bit for each erasure that it has reported as kept. Any count that disagrees has the erasure swept and reported again. The patrol counts every erasure, so this also corrects those that 0.5.0 called complete.
- A new incarnation starts with no bits, so it reports each kept erasure once more.
- Rows that go between two incarnations would leave no trace. So the hub gives the authority a first due time an hour ahead, and the authority's list of overdue erasures asks for another look. That list has at most 4,096 for each patrol.

Inspecting every pass would cost each service a further count, and the authority a record. So `Inspector.hasFindings` skips it until a service has shown a kept row. Neither cost was measured.

### Reopening

The trial also read the kept row back as the reopened subject's. A service's rows carry no generation, so nothing could separate the two. The authority therefore refuses that reopening, and the libraries never raise a guard over kept rows.
That gives the hub a simple rule: kept rows under a reopened subject's guard are new, and all others are old.

A counted store gets an error in place of `retained`. Each further look there would be a call to delete, which can hold up a reopening, and a reopened subject's rows could not be dated at all.

## What is left

- A false `impersonal`, and a table that `count` only joins, are believed.
- A subject whom 0.5.0 reopened and wrote to has old kept rows under its new guard. Nothing records which they are.

Dates and holds came later, in [retention](retention-and-reports.md).

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

The migration tables of Django, Rails, Prisma, Alembic, Flyway, Liquibase, Knex, Drizzle, Sequelize and node-pg-migrate need no listing. Nor do Django's content types, sites, groups and permissions. Its sessions and admin log do, because they name people.

In PostgreSQL, the server says which tables `count` has read, so it may use views and functions. Materialized views count as tables. So do the tables of every other schema that the service may use, unless that schema has a `cenotaph_guard` of its own. In SQLite and MySQL, `count` must name each table in a statement that it runs on `tx`.

A hub has the rows deleted as they fall due, unless a legal hold saves them. The erasure is complete once the last has gone. It turns partial if `delete_due` leaves rows that have been due for an hour.

Without the last two functions, the service deletes the rows itself, and no hold can save them. The next patrol then completes the erasure, and `cenotaph recheck SUBJECT` does so at once. If the service changed hubs meanwhile, it can take an hour longer.
