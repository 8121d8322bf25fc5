# Stores that work in the background

## The problem

A saga asks a store to delete one subject, and then to count it, within ten seconds. A topic cannot delete one record, and a lake rewrites a terabyte in hours.
S3 had become fenced only by adding its own sweeper and routes to the hub. Two more of those would have tripled that code, and put Kafka's and Hadoop's jars in every node.

## What was chosen

Such a store says one thing: the point in the fence log through which it is clean, with the rows that it found and its faults. `BackgroundWork` turns that report into an engine, a verifier and a patrol, so the saga, the lapses and the certificates are the old ones.
All choices below were made by reasoning, and none was measured.

| Choice | Alternative, and why not |
|---|---|
| The report limits the saga's horizon. | Each sweep could answer "waiting". A week's erasures are 3 million, and the saga keeps only 100,000 of those in memory and asks about each again and again. |
| A report that falls withdraws nothing. | Kafka's number falls whenever a hub restarts. Only rows that were found, or a fault, take a confirmation back. |
| A point carries 64 bits of the log's hash. | A recovery may give a position to another erasure. |
| `store round` is the order that `store retry` already gives. | A new command in the authority, for the same counter |
| The words of evidence travel with the list of covered tables. | Keeping them in the registry would show today's words on last year's confirmation. |
| A hub checks the store before it joins. | The operator's machine may not reach the store, and does not have the connector's jars loaded. |
| Each folder of jars has a class loader whose parent is the hub's. | Child-first loading would let a connector have its own Jackson, but types such as Javalin's cross the boundary. No connector has needed it. |

## What I got wrong

- **The first interface promised to interrupt a job.** The fence log reads through a `FileChannel`, which an interrupt closes for every thread. Stopping one job would have broken the hub. Jobs now end by looking at a flag.
- **A lapse could be missed in three ways**, all because the patrol was built for stores that remove a row when told.
  No patrol runs during a fault, and turning a topic's time limit off is both a fault and the way that a late record lands. A test on real brokers left that erasure complete. Rows that are found during a fault now withdraw every confirmation.
  No patrol runs in quarantine either, where a new store stayed until it had confirmed every earlier erasure, which may take a week. That was found in a hub's log, and such a store now skips it.
  And a report could replace one with rows before the patrol saw it, which the lake's restore test hit. Such rows now wait for a pass.
- **A recheck answered from the last report**, which for a lake may be a day old, and the certificate then showed a fresh count of zero. The store refused to recount, but a wrapper around every inspector dropped that method. Running each operator's command against a real broker showed it.
- **The gate held back reopened subjects** until a new store had confirmed their old erasures. That protects a service, whose first write deletes older rows. Here it would have stopped their jobs for the topic's retention.

## Not done

Rows that leave are not counted. A recheck fails, since nothing can count one subject on request.
