# The write tail: from 200,000 to 500,000 a second

## The problem

After `frames.md`, 200,000 writes/s had a p99 of 27 ms against a gate of 25, and the profile was flat. The runs below are
`main.json` cut short, one each, on a 32-vCPU EPYC virtual machine with builds at idle priority on a few of its cores.

## How the causes were found

Percentiles over a whole run said nothing about why. A throw-away build logged, for every 50 ms, the slowest write, the
slowest log sync and the longest wait in the gate, beside each JVM's safepoints and the disk's counters. Most bad windows
then had one evident cause. The same build read its settings from a file, so one run could compare eight of them, 6 s each.

## Fewer wake-ups

A wake-up costs about 20 µs here, and there were 160,000 a second. These went in together:

- A write stream ticks on the network thread that carries it, where before a timer thread built each batch and handed it over.
- Workers' results wait for the beat. Three worker stores with 4,000 writes/s each had run a barrier and a sync for every few writes.
- A node rests after shipping refusals for longer the more it shipped, up to 200 ms. A lone caller waits at most 40 ms.
- Reads go to the reader that ran last. The barrier's hedge timer went from 4 to 10 ms, and a replica's feed from 10 to 25 ms.
- The generator's workers share timer wake-ups, and run their handlers in place.

350,000/s then had a p99 of 29 ms, where it had been 88.

| Beat / barrier gap at 400,000/s, ms | Servers' cores | Generator's | p50 | p90 |
|---|--:|--:|--:|--:|
| 6 / 2 | 18.6 | 5.7 | 10.5 | 16.2 |
| 6 / 4 | 17.1 | 5.9 | 12.2 | 23.5 |
| 8 / 4 | 14.8 | 5.6 | 11.2 | 16.9 |
| **8 / 2** | 15.4 | 5.2 | 10.0 | 15.4 |
| 10 / 2 | 17.9 | 4.9 | 12.7 | 22.1 |
| 8 / 3, clients in eight phases rather than one | 18.2 | 5.4 | 11.4 | 17.6 |

Compactions fell in some of these windows and not in others, and a second run at 500,000/s could not tell 6, 7 and 8 ms apart.
The last row matters for the claim: the bench's 64 clients share a JVM and so a beat, and apps on separate hosts do not.

## Deleting files

What remained was syncs of 15 to 45 ms. The guess was large writes. The disk's counters, at 400,000/s, said otherwise:

| 50 ms windows | Count | With a sync over 12 ms |
|---|--:|--:|
| With no discard, whatever was written (up to 96 MB) | 1,151 | 2 |
| With a discard | 128 | 51 |

The file system is mounted with `discard`, and freeing blocks stopped every node's syncs for about 0.2 ms a megabyte. Log
segments went from 32 to 8 MiB and are dropped one or two at a time. The engines and backups free their files in steps too.
Reusing segments would avoid it altogether, but would keep erased bytes in live files.

## Heap growth

The search node paused for 30 to 130 ms. The pauses were labelled mixed collections, and the first guess was copying. They
lined up instead with the heap growing: `AlwaysPreTouch` touches the new memory inside the pause, and a first touch is slow in
a virtual machine. G1 then shrank the heap at the next remark, and did it again.

| Tried | Result |
|---|---|
| Turn off G1's preventive collections | Kept, but the long pauses stayed |
| Never shrink; the search engine reuses its buffers | Search's longest pause 25 ms; **500,000/s held for 60 s at 24.1 ms** |
| The whole heap committed and none touched first, at 580,000/s | Worse: the warehouse paused over 20 ms 13 times in 50 s, copying into fresh pages |
| Search and append-log nodes start with five sevenths of their heap, others with three | Kept |

## Zeros

Filling log segments with zeros was 106 of about 600 MB/s written at 500,000/s. A log that takes over 8 MiB/s now goes without.
On a second machine, at 450,000/s, the steady rate of writing fell from about 440 to 360 MB/s. Latency could not be compared there:

| Three runs each, alternately | Write p99, ms | The disk's worst 5 s, ms a request |
|---|---|---|
| With zeros | 1,990, 407, 2,931 | 33, 25, 64 |
| Without | 24, 2,049, 788 | 0.7, 48, 5.4 |

That host's disk fell at times from 0.2 ms a request to 30, at the same throughput. Nothing in the product answers that except
writing less, and every stored byte is still written to a log, to the engine and to each replica.

## Wrong guesses

- That idle-priority work is free. With builds filling the idle cores, a woken thread waited 450 µs for a core rather than 90,
  probably because Linux stops searching for an idle core on a nearly full machine. That run also had the older transport.
- That a batch with no answer means a slow node. A batch holding only refused writes is silent until they are audited, and in a
  storm of refusals two of those in a row made a sparse stream skip its beat: p99 25 ms on the queues against 18 elsewhere.

## Not tried

- Pinning nodes to cores in the product (18% less CPU by hand).
- A beat that follows the machine's load. A fixed 8 ms rules out a p99 of 10 ms at any rate, for clients of a crowded node.
- Cheaper reads: 5,000 a second take 1.7 cores in the engines.

`beat.md` and `slow-disks.md` take up the first two of those, and the slow spells.
