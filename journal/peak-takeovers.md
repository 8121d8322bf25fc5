# Takeovers and overload on a full machine

## The problem

After the write path was rebuilt, killing a primary at 200,000 writes a second made writes wait for 15 to 28 s, and some failed. Before, they had waited 3 to 18 s, and none had failed.
[The bug's file](bugs/peak-1-long-stalls-at-peak.md) has those runs. There were four suspects: the client's limit, the gate's limit, followers' engines that lag, and the new primary's uncompiled code.

## Finding the cause

The bench now reports the writes and the longest wait for each second, and `testing/bench/timeline` merges the nodes' logs. `machine-loss.json` was cut to 12 s of warm-up, 30 s measured, 300,000 rows and no whale.
It killed the ledger's primary at 4 s and paused the warehouse's at 19 s, each for 5 s. The machine was a 32-core EPYC virtual machine that ran nothing else.
The two builds ran in turn. "Waited" is the core-seconds that the machine waited for its host.

| Figure, in the order of the runs | The old rules | The first form of the new rule |
|---|---|---|
| Waited | **733**; 1; 1 | 1; 1; 1 |
| From the kill to the claim, s | 0.94; 0.27; 0.16 | 0.36; 0.35; 0.45 |
| Then until the new set is accepted | 1.51; 0.12; 0.05 | 0.19; 0.23; 0.33 |
| Then until it serves | 0.53; 0.04; 0.09 | 0.11; 0.03; 0.05 |
| Records that it had to apply | 1,381; 860; 291 | 389; 0; 0 |
| Longest wait after the kill, s | **18.0**; 1.39; 1.17 | 1.17; 1.27; 1.45 |
| Longest wait after the pause, s | **13.1**; 1.14; 1.12 | 1.18; 1.01; 1.08 |
| Writes turned away and retried | 1,984,089; 228,042; 226,330 | 1; 175; 0 |

No write failed. So on a quiet host there was no long stall to cure, and the new rule did not shorten the short one. It only stopped the needless shedding.

The first run shows the bug. Its machine was already below 200,000 a second **before the kill**, and a write that was due four seconds before the kill waited 22 s. The takeover took 3 s.
The client turned writes away because waits had grown for a second. A write that is turned away loses its place, and each retry competes with all the newer writes.
So the longest wait becomes the time until the whole backlog is gone. In a queue it would be only the backlog's depth. The client's limit made that time longer too.
It allowed 100 ms of writes in flight, while each write took several times as long, so the shard was left idle.

**I was wrong to suspect the followers' engines** at this rate. They were at most 37,000 records behind, and usually under 1,000. They still put no pressure on their primary, which has not been tried at a shard's limit.

## The rule

| Option | Verdict |
|---|---|
| Shed in both the gate and the client, each by its own detector | This was the old design. A new primary that is slow for a second set off both. |
| Never shed | No write loses its place, but a real overload runs every wait up to the deadline. |
| Shed once the expected wait passes a limit | A cold primary at a third of its pace looks just like three times the load. |
| Have the node stop reading a stream | All of a client's calls share the connection, so its reads would stop too. |
| **The node only makes writes wait. The client sheds, and only what is above its own usual rate.** | Chosen. Only the client knows whether the app sends more or the shard does less. |

[The manual](../docs/write-path.md#when-a-store-falls-behind) states it. A node also names a window for each stream, so that a crowd's queue lies in the clients.
Otherwise the gate fills, and every retry crosses the network just to be turned away.

### A limit must not be worked out from the rate that it limits

I made the old mistake twice more. My first gate admitted half a second of the store's pace, and counted writes that were still being committed. My first client allowed one second of the shard's pace.
If a commit takes longer than that, each limit lowers the pace, and the lower pace lowers the limit.

This was one run of `overload.json` with three copies, and a burst from 40,000 to 800,000 writes a second for 8 s. The two builds ran side by side, on 16 cores each and one disk. The machine waited 258 core-seconds for its host.

| | The old rules | The first form, with windows |
|---|--:|--:|
| Writes a second in the burst; in the whole 27 s | 231,000; 242,000 | 160,000; 168,000 |
| Seconds in which no write was accepted | 3 | 0 |
| Writes that the generator gave up | 144,790 | 1,807,207 |
| p99 of reads; of erasures; of the replicas' lag, s | 15.5; 15.6; 7.9 | 3.5; 4.9; 2.3 |
| Takeovers | 1 | 1 |

Reads and erasures were three to four times quicker, but **a third of the throughput was gone**. Neither build settled, and the generator itself ran 4 and 11 s late.
A kill under a still heavier shortage was worse: 160,000 writes a second on 16 cores, with 648 core-seconds of waiting, stored 58,000 a second and failed 17,463. The old build did not finish that run within 150 s.

Both limits now have a part that does not depend on the pace. The gate adds what has lately been in the log, and the client may always fill the node's window, up to 5 s of writes.
Models show each collapse and its cure: `slowCommitsDoNotLeaveTheEngineIdle` and `aShardWhoseEveryAnswerIsSlowIsKeptBusy`.
**The final form has not run on a quiet machine**, so it is not proven that these two were the whole loss.

The price is the wait of the writes that are let in during an overload. It is a second or more, and up to 5 s in a slow store. The old rule aimed at 100 ms.

### What the client's rule gains by itself

Two builds differed only in the client's `Congestion`. Three authority nodes, three ledger nodes and the generator were pinned to four cores, at 50,000 writes a second. One primary was killed for 5 s.
The builds ran in turn. **The machine had other work**, with a load of 40 to 100, so the counts mean more than the times. An earlier pair, at a load of up to 400, did not finish in either build.

| In the order of the runs | The old rule | The final rule |
|---|---|---|
| Writes turned away and retried | 811,379; 2,294,046; 2,994,004 | 223; 0; 0 |
| Longest wait, s | 9.6; 13.8; 14.6 | 5.9; 3.3; 6.5 |
| Write p99, s | 7.4; 5.6; 10.5 | 4.4; 2.0; 5.1 |
| Writes a second | 49,600; 49,100; 45,900 | 49,000; 49,300; 47,200 |

No write failed. In each run of the old rule, long waits began again after the takeover was over, and lasted until the traffic ended.

## The rest of a takeover's second

On a quiet host the new primary served 0.3 to 0.8 s after the kill, but writes waited 1.2 to 1.5 s. Two causes were found by reading, and neither fix has been timed.

- The map names a primary just before it serves, so it rejects the first writes. The client then sent 16, and waited for their commit before it sent the rest.
  The node now answers a stream's first batch at once, and that lets the rest follow.
- Each client dialled the dead node every 10 ms. It now does so every 100 ms, since the map will wake it.

A frozen primary costs 750 ms of silence and then about 200 ms, so it stays at or just over 1 s.

## Loops in which a retry feeds its own cause

| Loop | State |
|---|---|
| Shed writes are retried, which keeps the limit on | Ended for writes at the usual rate |
| A full gate rejects writes that then cross the network again | Ended by the window |
| A limit lowers the rate that sets it | Ended, as above |
| A claimant waits for its disk, so another claims and waits for its own | [Ended](bugs/copies-14-every-disk-slow.md) |
| Clients dial a dead node, on the threads that carry their other stores | Ten times fewer |
| A claim is proposed again every 80 to 160 ms while the authority is slow | Left. Copies of it share one command, and are dropped after 5 s in the queue. |
| A node's loop stands still for 2 s under overload, and its shard moves to a colder node | Open. Each build had one takeover in the burst above. Its cause was not read. |

## A node's return

The killed node served 4.7 to 6.8 s after its start in the five quiet runs, with three copies on it. In one run, it had reached its primary after 2.4 s. The rest is the replay since its last checkpoint,
and the catching up. So more frequent checkpoints alone cannot reach 3 s. They would also cost disk traffic, which already bounds the write path, so they were not tried. No client waits for that node.

A destroyed node is rebuilt from the log alone while that still reaches back to the start. The log is sent at 16 MiB/s above the new writes. By arithmetic, that is 30 s for a shard of `machine-loss.json`.
[A patch](alternatives/faster-rebuilds.patch) triples that pace. With it, a shortened run took 40 s on a host that was short of CPU, so it showed no gain and was left out.

## The named failures, with three copies

`restored-replica.json` filled a disk of 101 GB after about four minutes, so it has still not passed as written. It passed on 11 nodes at 10,000 writes a second with no workers, with all 108,000 erasures and both faults.
That run had no violation and no failed write. Its longest wait was 2.2 s on a machine with a load of over 100. An earlier run of that kind had one wait of 16 s. That was not traced, so shedding is only the likely cause.

`store-down.json` passed in the same small form, cut to 80 s. All 9,175 erasures finished, the older ones within 3.5 s of the ledger's start. `queue-backlog.json` was not run.
