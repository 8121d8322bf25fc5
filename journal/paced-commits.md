# Spacing out the authority's small commits, which gained nothing

## The problem

Under `main.json` with three copies, the authority's Raft and gRPC threads take about one core, and their compiler 0.6 more. They serve only 200 refusals and 5 erasures a second, with the erasures' receipts. Nearly every refusal and receipt gets a Raft command of its own.

## What was tried

[A patch](alternatives/paced-commits.patch) lets a node send a run of 32 small commands at once, and then one every 25 ms. It applies to receipts and refusals only. The command was `testing/bench/quick --copies 3 --writes-per-s 200000`, on the two commits in turn, on an otherwise idle 32-core virtual machine.

| | Server CPU-s a million | Write p50, ms | Worst store's p99, ms | The virtual machine's wait for its host, s |
|---|---|---|---|---|
| `c71c1c3e` | 106.7, 108.3, 103.1 | 66, 30, 13 | 1,074, 328, 90 | 85, 9, 2 |
| With the patch | 106.8, 104.8, 103.2 | 31, 16, 14 | 211, 141, 100 | 24, 7, 2 |

The latencies follow the host's load, not the patch. In the two quiet runs, the authority's gRPC executor woke 1,132 times a second without it and 1,184 with it.

## Why it failed

The guess was 80 commands a second in place of about 350. But each of three nodes paces itself, in each of two groups, which still allows 240. The commands were not counted, so that explanation is reasoning. To gain, the leader would have to merge what the others forward, or the stores would have to call only the leader.

The patch was not kept, because it adds up to 25 ms to a refusal.
