# The libraries for services, and `check-service`

## The problem

The service protocol is four calls, but its one hard rule, the lock on the guard, is easy to get wrong in ways that pass every ordinary test ([hubs](hub.md#the-guard)). And an app in Python needed 88 lines
of its own client just to find a shard and retry safely.

## The libraries

Both depend on nothing. A service has its own driver, pool and web framework, and a second copy of any of them would be a reason not to join.

| Choice | Why |
|---|---|
| The library opens the transaction, and the team's code runs inside it. | The lock must come first. A function that the team calls inside its own transaction can be called late, or in autocommit mode, where it locks nothing. |
| The database is an interface of seven small methods, with the protocol above it. | The protocol is written once. The tests' MongoDB service needed no change to the library. |
| `count` is the team's own function, and takes the transaction. | Deriving it from `delete`, or from a list of tables, would make the check agree with the sweep's mistakes. It needs the transaction to share a snapshot with the guard. |
| A store's writes are one HTTP call each, with an idempotency key. | The streaming protocol would need gRPC or frames in both languages. Bulk traffic stays with the Java client. |
| A call's first round waits 3 s for a node, and later rounds 20 s. | A node may rightly take 10 s when it has no majority, but waiting that long for a paused one would stall every caller. |

TypeScript uses `node:http` and not `fetch`, because a URL parser resolves `%2E%2E`, and `..` is a valid id.

## Java joins the caller's transaction

A Spring service has its transaction before any library is called, so the first choice above was no option. Each of its risks needed another answer.

| Risk | Answer |
|---|---|
| Autocommit | It is refused. |
| The fence is called after the first insert, and its exception is caught | The lock works in any order. The starter makes the transaction fail at its commit. |
| A reopened subject's "old" rows are the transaction's own | They are never deleted in it. The write fails, and a thread deletes what is left once it has ended. |
| There is no hook before the commit, and JPA flushes late | A reopened subject's tally is dropped in the write. A thread takes it again behind the guard's lock. |
| Saving a refusal needs a second connection, and refused writers hold them all | A thread saves it, and the writer waits a second at most. |

An annotation was left out. It would need an order among the transaction's proxies and an expression language, to save no line.
The library uses the light gate client and Jackson. The full client would bring gRPC and Netty into every app.

## `check-service`

A sound service must pass on any machine, so no check fails merely because a step was slow. The gate holds a verdict back until the sweep is over, and a write pauses with its transaction open. Those two
make the races certain. Then 300 random races follow, for a mistake whose window lies between two statements.

A sweep that blocks its neighbours was the hardest to see from outside, since a sweep's transaction lasts milliseconds. The check sends one call for two subjects while the second has a write open. The sweep then waits with the
first one's locks held, and a write for a neighbouring id either passes or does not. SQLite blocks that write with no sweep at all, so the check first tries without one.

The library's tests run the command against each mistake, on real servers.

| Mistake | Server | The check that fails |
|---|---|---|
| A plain read | PostgreSQL | open transactions |
| `SELECT FOR UPDATE` | PostgreSQL | open transactions |
| An upsert that changes nothing | MongoDB | open transactions |
| A sweep at `REPEATABLE READ` | MySQL | neighbours |
| The default collation | MySQL | look-alike ids |

The command first gave a sweep eight tries. That suits a database that waits for a lock, but MongoDB fails a conflict at once, so it now tries for 15 s.
