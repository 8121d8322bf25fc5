# Who owns a row in PostgreSQL

## The problem

The first design gave each table one subject column, and made everything else a warning. On two public schemas it failed its
main job. In Chinook no customer could be erased, because an invoice line names only its invoice. In Pagila every erasure was
complete with the address still there. A cascade deleted the rows of a customer under legal hold.

The fixes interact, so they were designed together. What they cost is in [postgres-hops.md](postgres-hops.md).

## One rule

A table has links: subject columns, and joins to other personal tables. Each link gives a row claims, and a claim is a subject
and a generation. A row shows if it has a live claim, or no claim at all. `Claims` writes that rule as SQL once, and the policy,
the triggers, the sweep, the verifier, the preview and the patrol all use its text.

| How a joined row could know its owner | Why not, or why |
|---|---|
| Copy the subject into a new column | It rewrites every table, a shared address has several subjects, and moving an account must update all its entries |
| Record all the subject's keys before the acknowledgement, and look up only those | A read costs one look-up at any depth, but a subject of 2M rows would hold up the lease, and open transactions add keys afterwards |
| **Join in the policy, and record the keys before the sweep** | The acknowledgement stays one insert. Each hop costs an index look-up. |

The policy joins views that the agent's role owns, so it reads beneath the team's policies and needs no grant on the parent.
Functions would have avoided the views' hold on `DROP TABLE`, but they name tables by text, and a rename would close the child.

PostgreSQL checks `USAGE` on a schema only when it parses a name, and a policy is stored parsed. So the views and the fences
sit in schemas that no app may use: every query meets them, and no role can list the erased. `pg_stats` would still show
samples of the ids, whatever their schema, so the fences' table has row-level security with a policy that hides nothing.

## Recorded keys

A join to a swept row counts zero, so the keys are committed first, as SHA-256 of a secret and the key. The secret is in the
database, since the trigger needs it: the hash keeps an address out of dumps at a glance, not from a guess by the administrator.

- PostgreSQL's own `hash_record_extended` would respect each type's equality, but it folds a `bigint` to 32 bits, and a collision
  would delete someone else's row. Each type has a canonical text instead.
- No index finds a row by a hash. An index on the hash would cost every write, and a scan for each erasure is too slow. So the
  plain keys wait in an unlogged table until the verifier has counted zero. If they are lost, a scan by hash finds them again.
  A large table under a validated foreign key is not scanned: the key and the patrol cover it.
- A live claim always beats a recorded one, so taking a key works at once. The record is released when a row is written under the
  new owner. Releasing it when the parent is inserted would have needed a trigger on every customer table.
- A kept row would pass to whoever took its e-mail address. Marking old rows means updating a ledger that may forbid updates, so
  new rows are stamped with the fence log's position instead. We first gave a row to every erasure after its stamp; a test showed
  the address's second owner claiming the first one's calls, and it is now the next erasure only.

## Generations

- A shared row has a generation column for each subject column. One column holding their sum judges writes correctly, but cannot
  say which owner is stale.
- An `UPDATE` inherits the row's generation, so a stale one looked current. A trigger `OF` the column fires only if the statement
  sets it, and costs nothing otherwise.
- Adding a column breaks `INSERT INTO past SELECT OLD.*, now()`, and no order of columns mends that. Rewriting the team's function
  would be undone by their next migration. Such a table gets no column. Its reopened subjects' generations are filed by primary
  key, and the app states one with `cenotaph.carry`.
- Rows that predate their generation column cannot be dated. They are taken for a reopened subject's new rows, because the other
  guess deletes a live customer's data.

## Never another's row

The sweep locks a row, looks again in a new snapshot, and deletes it only if nothing refers to it. So no cascade or set-null ever
fires, and a row in the way keeps the erasure partial, by the constraint's name. Refusing such schemas at `attach` was the other
choice; it would refuse most real ones for a case that may never arise. The team's own triggers still run. A further trigger stops
them from changing other rows, and is added only to databases that have such triggers, since it costs every delete.

## Kept rows stay where they are

Moving them to a vault would make the sweep uniform and free their keys for a reopened subject. But the books must stay in their
tables, under their constraints. The price is that a kept row still holds its unique keys.

## What row-level security hides from PostgreSQL itself

- `ADD FOREIGN KEY` validates with an ordinary query as the owner, through the policy. For a row that it would hide, the policy reads
  the error context, which shows that query, and lets the owner's validation see the row. An event trigger could validate again,
  but not every hosted database allows one.
- The team's `ENABLE ROW LEVEL SECURITY` changes nothing in the catalogue once the fence has enabled it. The event trigger reads the
  statement's text. A new policy is seen without it.
- A superuser's view reads beneath every policy. Giving it to another owner would need a role, and dumps hold no roles. `attach`
  sets `security_invoker` where every caller has the same rights on the tables, and any other such view is a fault.

## A row whose parent is not yet committed

With no foreign key, such a row is let in as nobody's, even after the fence. Waiting only for the writers that missed the fence let
it commit after a count of zero. Tests showed two ways: a child that began while the sweep waited for its parent, and a snapshot
that had the fence but not the parent, which could write the child at any later time.

One more wait after the keys are recorded would not do for a chain, since each late row can have a late child. So `Drain` waits once
for each join of the longest chain, and before each wait it outdates all snapshots, as a new fence does. That costs a synced commit
for each join, shared by the erasures that are swept together, and adds no work to the write trigger.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

- A column that ignores case refuses a new spelling of an erased id.
- A write gets `23514` if a subject's `invalid:` name would be over 128 characters long, or if the value is not UTF-8 or looks like such a name itself.
- A join to the subject's own id counts as a subject column, and needs no parent.
- The values of a `where` are compared as text, and a change of the type column is a move.
- A cleared column cannot be filled in again until its link has an owner. An update that changes the sender gets `CE006` unless it also clears or changes `sender_iban`. Clear such columns first if the change comes from a parent or a referrer.
- The agent clears shared rows and mentions before the erasure is acknowledged, which waits 3 s at most for that. A read that meets one which is not yet cleared fails with `40001`, and should be retried.
- A trigger may fill in one column from another, such as a `tsvector` from a name. If the source is in `anonymize` or `owned`, list the copy beside it. You need not if a `BEFORE UPDATE` trigger sets the copy whenever the source changes, as `tsvector_update_trigger` does. `attach` names each other copy that a trigger's text shows.
- A row with no owner left can have no new child.
- The agent asks the authority before it deletes a kept row, so the row stays longer under a legal hold, and while the store is paused or cut off. Its `until` is then the time of the next question. After a restore or the agent's restart, reads of a shared row that is past its date fail until the answer comes.
- `blank` is for a table with one owner to a row and no `keep` of its own, and cannot change a link.
- A move fires none of the app's triggers on the children.
- The sweep fails if triggers would change another subject's row, or write to an impersonal table that is not in `accept`.
- A history row that records the clearing of another row is dropped if it has such a value, and the sweep goes on.
- A key that is `never` reused cannot go to another row either. If the table is joined by several keys, that holds only for those with a UUID.
- An insert that copies a whole row is refused if its stamp names an erased owner.

| Write | Needs a generation |
|---|---|
| An insert or update in a table with a subject column | For a reopened subject |
| A mention | For a reopened subject, if a column that it owns has a value |
| An insert under a key that is reused with `"carry"` | Always |
| Any other insert or update under a reused key | For a reopened subject |
| A write under a key that is never reused | No. The row takes its parent's. |

If a superuser's view is opened to apps, Cenotaph sets `security_invoker` on it, and refuses the statement with `42501` if a reader would lose access by that. If a change to a role opens such a view,
its queries get `42501` until the agent has done the same. The view is a fault if the agent cannot, or if readers lose access.

Creating a table's first view waits for any vacuum or index build of that table.
