# peak-3: a workload of splits and crashes did not end

**Found by** a reviewer who ran 0.6.0 at its limits. It is traced, and still open.

**How it showed.** A workload splits five times under bursts of 200,000 writes/s, with kills and restarts. Two runs were stopped 220 s and 460 s after their traffic. The bench still waited for a fault to end, and health showed no trouble.

**The trace.** It was run once more, alone on 32 cores, with the fix of limits-1. It was stopped 272 s after the traffic had begun, which was 152 s after its end.

| Second | What happened |
|--:|---|
| 4 | The first split of `ledger`, a key-value store with two replicas, was ordered. |
| 161 | It ended, 41 s after the traffic. Only then could the second begin, which the workload orders at 40 s. |
| about 163 | The shards were cut. The first had 3.7 million records in its log. |
| about 268 | The first of twelve copies had dropped the other half's rows. No replica had yet. |
| 272 | All 25 shards were in sync, no move was open, and every erasure was complete. About two of the 32 cores were busy. |

The bench's only waiting thread was in `Faults.awaitReshapes`, for that split. The splits of the queue, the append log and the blob store had ended during the traffic.

**Cause.** This run had no hang. It is [limits-2](limits-2-search-split-falls-behind.md) in a key-value store: a cleaning rests half of the time even on an idle node, takes two copies at a time, and ends with a whole purge and a backup. Which of those took the 105 s was not measured. The run of 460 s may have had a further cause.

**Not yet done.** The rule that a cleaning is fixed at the cut, rests only while there are writes to protect, and shows its progress. The same run made 31 million retries during its bursts, which was not traced.
