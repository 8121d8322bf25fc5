# An erasure's cost with 400 services

## The problem

Release 0.5.0 ran 400 services on two hubs, but nearly every cost of an erasure was paid once for each service. A run with a mock service showed six limits, and thread dumps named the class behind each.
`cenotaph bench hubs` now repeats that run.

## The floor

A fenced service must be called three times for each pass: to sweep, to count, and to save its progress. At 300 erasures a minute every erasure is a pass of its own, so that is 1,200 calls,
and about 0.3 CPU-seconds on the hubs. Nothing here changes that. At higher rates a pass takes many erasures, so the calls stop growing. All the rest can be paid once for each hub:

| Cost | Floor |
|---|---|
| The authority's state | The fence and its audit events, one record for each hub, and one for each service that had rows |
| An acknowledgement | One commit |
| The patrol | Whatever budget it is given |
| A gated write | A look-up in memory. The 130 µs were nearly all HTTP, which is paid for each call. |

## Results

The last column is one run of `cenotaph bench hubs --time-scale 0.5` on a machine that ran nothing else, with no violation. It had every change below except the sagas' own loop and the urgent patrols' turns.
The first column is the earlier run, with another mock on 12 shared cores, so the two are not alternating runs on one machine.

| 400 services on two hubs | 0.5.0 | Goal | Now |
|---|--:|--:|--:|
| Single erasures a second, to one member | 15 | 300 | 298 of 300 offered, none turned away, complete p99 784 ms |
| A burst of 917 a second | 239 s for 120 | 130 s for 120 | 59.9 s for 60, complete p99 201 ms |
| The authority's state for each erasure, at 300 a minute | 9.2 KB | 500 B | 394 B |
| An erasure's acknowledgement beside a list of 1,000 | 4.2 s | 200 ms | p99 30 ms, and complete in 82 ms |
| The gate's p99 beside 300 erasures a minute | 55 ms | 10 ms | 7.1 ms, and 8.6 ms alone |
| A hub's CPU for each write, in calls of 1, 16 and 64 | 130 µs | 15 µs | 441, 32 and 9.3 µs |

At 300 single erasures a second the gate's p99 was 22 ms, and each hub took 4.4 cores, since its passes then run back to back.
Idle hubs took 1.2 cores in that run, which was [a bug in the witness](bugs/idle-1-witness-calls-chase-each-other.md) and not the patrol.

The changes were not timed one by one on a quiet machine. Two runs of the bench at 0.3 of its length, before and after them all, shared 8 cores with other work. Each figure below depends on one change only.

| Change | Figure | Before | After |
|---|---|--:|--:|
| One record for a pass | State for each of 90 erasures | 8,884 B | 615 B |
| An answer with no reads | 300 single erasures a second | The run gave up | 261 a second |
| `late` only after the due date | A page of 1,000, p50 | 838 ms | 314 ms |
| Look-ups on a pool | An acknowledgement beside that page, less one alone, p50 | 411 ms | None |
| Oldest first | A burst's complete p99 | 34.8 s | 17.8 s |
| The patrol's budget | Counts a second on two idle hubs | 815,000 | 50,000 at most, by its test |

## One record for a hub's pass

Each receipt wrote a row of about 23 bytes. Every store's evidence must stay: its time, its incarnation, and whether its count is exact.

| Option | Verdict |
|---|---|
| Merge neighbouring rows of one store later | It changes times that certificates have already shown. |
| Add each store to the erasure's row as its receipt comes | The row's time would move, or each store needs its own, which is 400 bytes at best. |
| Stores follow a shared stream of passes until they fall out of step | The smallest, but every slow store leaves and rejoins the stream. |
| **The hub gathers a pass's receipts and gives them one time. The authority stores once whatever is then equal.** | Chosen. The authority's part loses nothing, so a test can compare it with the old way. |

The shared record has a bit and an incarnation for each store, which compress well since they seldom change. It is used only for ranges of up to 64 positions, which bounds the search for it.
A longer range has a row for each store as before, and costs little for each erasure.

The hub sends once no receipt has come for 10 ms, and after 200 ms at the latest. Sending whenever the last batch had been answered, as before, would have cut a pass into ten or twenty records.
The price is that a store's time may be up to a second late. The wire and the Raft log still carry one small receipt for each store. They are trimmed, so that was left alone.

## The acknowledgement

The answer to `POST /v1/erasures` read the table several times for each store. Dropping `stores` from it was the plan, but the released Python library reads that member, and a program may look a pending store up in it.
So the answer keeps its shape, and a hub's store that has not confirmed is shown as it stood at the commit, with no read. That still sends about 120 KB for 400 services. The batch call sends none of it.

## Lists

A summary stored at completion was planned and not built. Completion is [worked out, never stored](completion.md), so that a receipt costs the same for one erasure as for 100,000. To store a summary, the applying thread would test
every position of every receipt against 400 stores, and each lapse, retirement and recovery would have to rewrite it. A list's only reads for each store were for `late`, which cannot be true before the due date, and which now share one search.
Look-ups also run on eight threads, where one list used to hold up all others.

## Pacing by load

The fixed rate of 100,000 fences a second was below the target's 183,000 for a hub. The limit of four turns was too low for slow services, and passes for new erasures had no limit, so each erasure woke 200 threads at once.

| Measure of load | Verdict |
|---|---|
| The process's CPU time | It falls when other processes take the cores, which is when the hub should yield. |
| The machine's load | It depends on the container and the affinity, and protocol logic may not read it. |
| A pool of few threads | A store that hangs holds one, and Java 17 has no virtual threads. |
| **How late a timer runs** | Chosen. It is the harm itself, it includes pauses, and a test can set it. |

The number of turns grows by one every 4 ms while someone waits, and falls by a quarter when the timer is over 1 ms late. These numbers were not tuned.

On a machine whose load was 70 to 140, from other work, the timer was nearly always late. A burst of 36 s then took 50 s, exactly as under the fixed rate, with half the CPU and a quarter of the gate's p99.
So a hub that shares its machine favours writes over erasures. It is the case to look at first if a backlog drains slowly.

The sagas also moved from the gate's loop to one of their own. The gate's goal was met without that, by the turns alone. It keeps a pause for 200 sagas out of the gate's way as hubs grow.

A backlog went newest first, so that a burst would not wait behind a join. The earliest erasures of a burst then waited longest. It now goes oldest first, and only what precedes the store's joining comes last.

## The patrol

A hub's patrols share 50 steps a second, of up to 512 counts. So a pass over 10 million erasures in 200 services takes about a day, and `Revisits` counts the newer ones meanwhile.
With a budget, a pass that ran to the log's present end might never have caught up with 116 erasures a second. It now ends where the log did when it began.
A pass that an erasure waits for takes turns as a backlog does, or one lapse would stay open for a day.

## Merging calls to the gate

All three libraries keep two requests in flight, and calls that come meanwhile share the next. A lone caller waits for nothing. A call joins only a request that has yet to leave, since its barrier must begin after it.
A request waits 50 ms at most for a place, so a hub that hangs holds up only the calls that were sent to it. A malformed generation travels alone, because the hub would refuse the whole request.
The gate over frames was not built. It would make a call cheaper, but each library would need a second protocol.

With the Java library on 8 busy cores, a hub took 764 µs for each write of one caller, 30 µs with 64 callers, and 10 µs with 256. The other two libraries were not timed.

## Not done

At 300 erasures a second a hub's passes run back to back. A gap of 0.75 ms for each store between one store's passes should cut the calls, and the 4.4 cores, to about a third. It was written, and left out because it was not timed on a steady machine.

## Ten million erasures

`cenotaph bench hubs --phases history --services 4` erased 10 million of 110 million subjects, whose ids are UUIDs. The services held their rows as a function of the id, and the built-in store was empty, so this measures the fence and not a store's rows.
It is one run on 8 cores of a machine whose load was about 140, so the sizes mean something and the times are upper bounds. Every erased subject was checked in every service.

| Measure | Authority member | Hub | Store node |
|---|--:|--:|--:|
| Resident memory, before a restart and after | 1.0 to 1.3 GB, 0.8 to 0.9 GB | 0.65, 0.78 GB | 0.59, 0.83 GB |
| From a start after a kill until it serves | 3.4 s | 2.5 s | 2.6 s |
| The same on an empty disk | 6.5 s | 29 s | 24 s |

All were complete after 276 s, and a member's state was 264 MB. A restart of all six processes at once took 30 s. A new hub or store node fetches the log over its barrier, at about 400,000 fences a second, where a member is sent files.
