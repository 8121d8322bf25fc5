# PostgreSQL: fitting an ordinary app

A tester attached a Django app to 0.3.0, and ordinary work broke. A new table stopped every erasure, a kept ledger kept password hashes,
and a required column could not be added. `examples/django` now does each of these on a real cluster. The options that lost were rejected
by argument, and none was built.

## A new table

Sweeps used to stop, because a sweep can delete the only row that leads from the new table to its subject. They now go on, and only the
confirmation waits. The danger has moved to `attach`, which already refused rows whose parent has gone.

Reading that check showed three cases that it missed. The parent may have been anonymized, or have lost one of several owners. Or the
customer who pointed at a row may have gone, where `strangers` lets such a row be nobody's. Each would have become a false "complete", and
could already happen to a table that was first listed as impersonal. `attach` now refuses them after any erasure. Only the first has a test.

An export failed slowly because the agent called a fault `UNAVAILABLE`, so the authority tried both agents until its deadline.

| How a migration declares its table | Why not, or why |
|---|---|
| It edits the file, and runs `attach` | The app's deployment then needs the agent's role. |
| It calls a function | The same migration fails in each developer's database and in each test. |
| **It writes the table's comment** | Only the owner may. It survives a rename and a dump, and Django and Rails already write comments. |

The agent attaches a declared table by the rules in force, and never by its own file, which may be older. It does nothing while another
fault stands, since an attach would also accept a restored database's old rules. The first version locked every table in turn, as `attach`
does. That is too much for something that nobody asked for at that moment, so it now locks only the tables that the new one leads to.

## A row that stays for kept rows

`anonymize` did not fit. It cuts the row from its subject and shows it again, and a user's id is the very key that the ledger refers to.
`blank` leaves the row hidden and stamped, so it is still deleted with the last kept row.

No column marks a blanked row. The sweep and the verifier compare the row with what it should be. So a column that is added to `blank` later
is found by the ordinary verification after an attach. That is why a unique value is made of the row's key, and is not random.

## Filling in a column

The report had one obstacle, the kept rows. Reading the judge showed a second: an `UPDATE` of a whole table is refused once any subject has
been reopened, since it carries no generation.

A function that ran the team's expression over hidden rows would have run it with the agent's rights. So `fill_hidden` takes a constant.

## A trial

A trial is `attach --prepare`, with a note in place of each refusal. A write that is let through gets a wrong stamp, and a child's stamp is
never looked up again. Mending those stamps would need a second set of ownership rules. So the attach that ends a trial starts over, at the
price of a second back-fill.

## A second tester's schema

Someone who had not written these features tried `blank`, back-fills, declared tables and a trial on a real cluster, with a partitioned ledger, a
shared address, odd names and a reopened subject. It took two scripts and no faults. Nothing erased showed, and nothing kept was lost.

One promise failed. `carry_each_row` overrode a stale generation that the same transaction had stated with `carry`, so that update was stored. It now
gives way to `carry`. Two things were right but unstated. A `tsvector` that a trigger fills keeps a blanked name, and after an update under
`carry_each_row` the transaction may also insert for that subject, which the team's history triggers need.
