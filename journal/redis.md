# Redis as a store

A cache forgets on purpose: it evicts, is flushed, and restarts from whatever snapshot it finds. The fence has to live in
the server, because a paused app can deliver a write at any later time. So the fence itself can be forgotten, and the
design is mostly about making that close the cache.

All figures are from Redis 7.0.15 on a shared machine at load average 240. Only the chosen options were built and
measured; the others were rejected on paper.

## One key for the fences

With a key for each fence, eviction of one tombstone looks exactly like a subject that was never erased, and no sentinel
key can tell. One hash holds the fences, the position, the progress and the lease, so eviction takes all or none. The
agent then sees a store with no progress, and the ordinary quarantine does the rest. The price is that every erasure is
swept again, and that the hash cannot be spread over a Redis Cluster.

The refusal queue was first sketched as a list with a separate "shipped through" mark. If the list alone were evicted, a
later event would move the mark past a lost one, and its writer would be told that it was on record. It is one hash too.

## The lease names the server's run

A lease with only an end time, or a key with a time to live, comes back with a fresh snapshot. Each script therefore
compares the lease with `run_id` from `INFO server`. Having the client read that once for each connection would be cheaper,
and would be wrong behind a proxy. A fenced write costs the server 14 µs at the median, against under 1 µs for a `SET`.
How much of that is `INFO` was not measured; it is the first thing to look at.

The agent's steps check the same, with an owner token and a serial number, inside the script. The shared `RewindGuard`
checks in the client, inside a transaction that can still be aborted. A script has already saved its progress by then.

## No index

A set of keys for each subject would make a sweep proportional to the subject. But it can be evicted without its keys,
fills with names that have expired, and misses what other clients wrote. The verifier has to scan anyway, so an index
would at best halve an erasure. In a million keys the sweep took 1.7 s and the check 2.2 s, in steps of 0.4 to 0.6 ms at
the median and at most 2 ms at p99. A sweep that reaches its limit resumes from its cursor, and ends with one whole
pass: 200,000 keys in 1.2 million took 6.1 s.

## Refusals

Redis cannot make the event durable, and a report from the app would miss the late write of one that has died. The script
queues the event, and the app answers only once the agent has it on disk. It polls for that, since a blocking pop would
let eight refusals hold the whole default pool and stall other subjects. A closed cache first answered at once, with an
outcome that claimed no record, because its agent might be the thing that is down. But a flush closes the cache and is also
what loses events. It now waits like any other refusal, unless the oldest queued event shows that the agent has been away
for 3 s.

## A run is not enough

A primary that is demoted keeps its `run_id`. If it then follows a replica that was promoted while behind, it gets back its
own unexpired lease with older fences, and the agent cannot write there to end it. A test read an erased subject that way.
Checking the role would need a second `INFO` section in every call. Leaving `no-writes` off the read script costs nothing,
and makes any read-only replica refuse it.

The same reading found that a missing permission was reported as an overload, to be retried for ever, and that one for
`PEXPIRE` would fail after the value was stored, since a script is not undone. The script now checks first.

## What the fault run showed

Its first version passed, and the agent's log showed that it had proved less than it seemed to. It deleted the fences
straight after the restore, before the agent had reconnected, so the agent saw an empty store and never an old one. The
run now waits for service between the two, and then repeats them with no wait, which is a case of its own.

On Valkey 9.1.0 the run had 36 erasures, 4,340 accepted writes, 1,303 refusals and 173 more by a closed cache (each found in
the audit log by its boot id and sequence), and 2,741 calls that failed, with no violation. Its log shows the restore as
"predates 3 fences", the deletion as "predates 24", and both together as "predates 33". It passes on Redis 7.0.15 too.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

| Outcome of a write | Meaning |
|---|---|
| `Accepted` | Stored, as durably as the server's settings make it |
| `Erased`, `Stale` | Refused, and the event is in the audit log, or on the agent's disk if the log takes over a second. This waits for the agent's next 100 ms poll. Drop the write. |
| `Unverified` | Refused because the cache is closed, and the event is saved likewise. Retrying is safe. |
| `Unreachable` | Nothing was stored: the barrier failed, or the agent did not take the refusal within 3 s. While the agent stays away, later writes do not wait. Retrying is safe. |
| `Overloaded` | Nothing was stored: the server is full, loading or read-only, or 100,000 refusals wait for the agent |
| `Unknown` | The connection failed. If the write still arrives, it is judged then. |
| `Invalid` | A bad id or size, a pattern other than the agent's, or no permission |

| Event | Why it is closed | It opens when |
|---|---|---|
| Any restart, from any snapshot; a promoted replica | The lease names one run of one server | The fences have caught up and every erasure that the data predates is swept |
| Old data put back with no restart: a failback, `DEBUG RELOAD`, or `RESTORE` of the fences' key | Each call checks a seal that no load of data preserves | The same |
| `FLUSHALL`, `FLUSHDB`, or eviction of `cenotaph:fences` | The fences, the progress and the lease are one key | All fences are installed again and every erasure is swept again |
| The server becomes a replica | Each script checks the server's role | It is the primary again, and the agent has caught it up |
| No agent runs, or none can reach the authority | The lease ends | An agent is back |

Once the server has been restarted or has had data put back, no later erasure says `nothing_found`, since the subject's keys may have been lost.

A sweep walks the keys with `SCAN` and removes them with `UNLINK`, about 500 keys to a step, so other clients run in
between. The verifier then makes its own pass, and the patrol repeats that for good. There is no index, so
**each erasure costs two passes over the database**, shared by up to 512 subjects.

A key that fits the pattern and that the library did not write, of any type, is exported,
counted and swept, and `get` treats it as a miss. An export gives a string as it is, and other types in `DUMP` format.
A key whose name is no text, or is under another spelling of the subject, is exported as `name ` and its whole name, escaped.

Such a key has no generation. So a reopening is followed by one more sweep of the subject. Keys of this kind that are written after it count as new, and stay.
After a restore from before that sweep they count as old, and are removed.

For a former replica with `repl-diskless-load`, a server that blocks `CONFIG`, or after `CONFIG RESETSTAT` on a server with no known save, the purge fails until `snapshot` is set either way.

An export fails if the server is restarted, flushed or failed over meanwhile. It also fails, rather than repeat a row, if the server resizes its table just as an agent takes over, or after thousands of the subject's own keys go between two pages.

When a server says that it is a replica, an app's pool drops its connections, and so looks the name up again. That needs a `RedisClient` or a `JedisPooled`. The JVM remembers an address for 30 s by default.

`mvn -pl connectors/redis -am verify` runs the contract suite and the fence's tests on a real server, and `REDIS_SERVER=valkey-server`
picks Valkey. `RedisFaultsTest` checks clients' history through crashes, flushes and restores. Redis 7.0 and 8.8, and Valkey 9.0 and 9.1, have been tested.
