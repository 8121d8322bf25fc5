# Fencing Kafka

## The problem

A topic has no lock, and cannot delete one record. A producer that passed the gate may land its record at any later time, also after the topic was trimmed. In an experiment, 200 sends stalled while their subjects were erased, and 125 landed after the trim.
With the broker's limit on a record's age, none did. So a record's timestamp is a stamp from the gate, and an erasure waits until its stamps are too old and the older records have left.

| Earlier option | Why not |
|---|---|
| Encrypt each record with its subject's key | Records grew from 45 to 426 bytes, and losing 3.7 GB of keys loses every topic. |
| A Kroxylicious filter | It cost only 1 to 2 µs a record, but told a producer that a dropped record had succeeded. A stalled proxy still needs the limit. |
| Compaction's tombstones | They need an index of every subject's keys, and a late record undoes them. |

## Seeing the refusal

The first design called a fence closed seven minutes after it, and assumed that all clocks agree within two. Three things replaced that.

**Stamps come from the members' clocks.** With each hub's own clock, a fast hub's stamp outlives the probe of a slow one, even if the fast hub has died. A barrier's reply now has the member's clock.
A stamp is the lowest of a majority that lacked the fence, and a probe uses the highest of a majority that had it. They share a member, so only one clock is ever compared with itself (`StampClock`).
A time in the Raft log would have done too, but needs a commit every second in an idle cluster. The brokers' own time would have stopped producers whenever a hub cannot reach Kafka.

**A probe cannot land.** A lone record with the old stamp is written whenever the answer is no. But a broker refuses a batch whole, and names each record that is at fault. So a probe begins with a record of 1970, and carries every stamp that is due.
It ends with the present stamp, which must not be named. Otherwise a broker that is an hour behind refuses all stamps as too new, and that looks the same.

**An empty partition is proved empty.** A leader may hold a record that its followers lack, and show an end offset before it. The design asked for enough replicas in sync, but that list is stale while the controller is down, and no admin call gives the true end.
A fetch one past the shown end does: it is out of range only if the leader has nothing more.

What is left is a leader's clock that later goes back, or a new leader that lags. The probe's stamp is two fifths of the limit newer than it need be, and every new leader is probed again. Beyond that, the hub reads every header and reports a lapse.

## What a record costs

The roofline is the producer itself, which takes 0.5 to 0.8 µs of its caller's CPU for a record. To keep half its rate, everything else must fit in as much again, including the wait for a barrier.

The first library asked the ordinary gate about each record, which makes several objects and about 120 bytes of JSON for each. Nearly all subjects have no fence. So the call `screen` takes the ids as one string, looks them up as bytes, and names only the others.
A record whose generation differs still goes to the gate, which audits it.

`KafkaBenchmark` sent a million records of 100 bytes from one thread to three brokers, with two hubs. Everything shared 8 cores with other work, on a machine of 32 whose load was 80 to 140. **So only the CPU times mean much.**
There were two rounds before the change and three after it, not alternated. The hubs' time includes their reading of every header, and 0.25 to 0.55 µs of being idle.

| | The gate alone | With `screen` | No gate |
|---|--:|--:|--:|
| Hubs' µs to send, in batches of 500 | 4.1 to 4.2 | 2.4 to 3.3 | |
| The same, in batches of 5,000 | 2.8 to 3.1 | 1.2 to 1.8 | |
| Hubs' µs to poll, in batches of 500 | 2.4 to 2.5 | 1.5 to 1.9 | |
| The same, in batches of 5,000 | 1.1 to 1.3 | 0.6 to 0.7 | |
| The sender's own µs, in batches of 5,000 | 1.5 to 1.9 | 1.0 to 1.5 | 0.5 to 0.8 |
| Thousands sent a second, in batches of 500 | 126, 173 | 244, 225, 262 | |
| The same, in batches of 5,000 | 320, 280 | 738, 479, 588 | 1,129, 768, 1,762 |

Sending and polling 200,000 records a second takes the hubs 0.4 to 1.0 cores, where the aim was two. In batches of 5,000 a producer kept 65%, 62% and 33% of that round's ungated rate, and in batches of 500 only 15% to 29%. The aim was half.
With small batches the rest is the wait for a barrier, about a millisecond a call.

## Keeping half the rate

These runs shared 8 cores with other work, at a load of 40 to 85. Each figure is one round's gated rate over the same round's ungated one, so they are rough.

**Java asks ahead.** `ask` runs the call on another thread, and the caller sends the batch later. A queue inside `send` was rejected: it would hand records to the producer on a thread of its own, perhaps after an abort.
Without the gate the three rounds sent 1.49, 1.74 and 1.35 million records a second.

| Batch | Batches at the gate | Share of the ungated rate, % | Caller's µs | Hubs' µs |
|--:|--:|---|---|---|
| 500 | `send` | 14, 15, 20 | 1.4 to 1.6 | 2.8 to 3.5 |
| 500 | 16 | 48, 50, 57 | 1.1 to 1.2 | 1.9 to 2.2 |
| 5,000 | `send` | 37, 30, 40 | 1.3 to 1.4 | 1.6 to 1.7 |
| 5,000 | 2 | 58, 46, 62 | 1.1 to 1.2 | 1.1 to 1.6 |

The caller is now busy nearly all the time, with 1.1 µs a record against 0.6 to 0.7 with no gate. So the share cannot pass about 60% unless the record's copy, its header and its outcome get cheaper.
A poll cost the hubs 0.5 to 0.9 µs a record in batches of 5,000, and 1.7 to 2.4 in batches of 500. Sending and polling 200,000 a second is then 0.3 to 1.2 cores.

**Python and TypeScript screen too.** Both had asked the ordinary gate about every record. Python also made a frozen dataclass, a verdict and two closures for each, and now makes a tuple and one closure. Those two changes were timed only together.
`KafkaLibrariesBenchmark` compares each with a producer that also waits for the brokers after each batch, since their `send` does. One that never waits would be faster. The runs before and after were not alternated.

| | Batch | Before, % | After, % | Thousands a second after |
|---|--:|---|---|---|
| Python | 500 | 58, 65, 42 | 63, 70, 53 | 15, 29, 31 |
| Python | 5,000 | 28, 35, 27 | 48, 63, 51 | 43, 100, 119 |
| TypeScript | 500 | 63, 71, 70 | 61, 61, 58 | 34, 31, 34 |
| TypeScript | 5,000 | 31, 65, 63 | 73, 73, 66 | 43, 48, 40 |

TypeScript gained nothing that shows through the noise, since KafkaJS itself is slow. It screens to spare the hubs.

## How soon an erasure completes

With the real limit of five minutes, both hubs had closed an erasure after 423 and 422 s, in two runs. It was complete 5.2 and 6.2 s after the consumers' last commit.

## Smaller choices

- **`await` sends a stale record again, on the caller's thread.** A callback could do it unasked, but after an abort its record would slip into the next transaction.
- **A record with no header fails the poll.** Dropping it loses a live job, and showing it may leak. It also [takes confirmations back](bugs/kafka-9-an-ungated-record-left-erasures-complete.md).
- **The Python library refuses a consumer that stores offsets by itself.** librdkafka commits in the background, and would pass over records while the gate is silent.
- **The hub keeps no state.** It could note the end offsets when a fence closes, and need no `closed` in the header. But each restart would then cost a whole retention.

## Not done

Only Kafka 4.4 was run. SASL over TLS with access rules was tried once by hand, on one broker with 200 partitions, and is in no test.
A cluster from `init`, with TLS between its hosts, was taken to a complete erasure once, and is in no test.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A hub goes on only once it has seen every partition's leader refuse a stamp that is two minutes newer than any from before the erasure. So a wrong clock delays erasures. If a leader's clock later goes back by more than that, or you raise the limit, and a late record lands, its erasure turns partial again. A hub that restarts needs those seven minutes again. Its probes are refused and so write nothing, but a broker logs each as an error. Each hub sends one for each partition every 30 s while there are erasures.

The sweeping hub reads every record once, and again after it restarts.
