# Open: a takeover on a full machine can stall writes for many seconds

[The runs](../measurements/rounds-under-faults.md) show it three times. A killed primary stalled writes for 16 s when its store was offered more than it could take, and for 31 s on a busy host. Writes failed in both runs. Clean restarts at 200,000 writes a second stalled them for up to 10.6 s. No run lost a confirmed write.

**The rebuilt write path made it worse.** A shortened `machine-loss.json` killed one primary and paused another, on the two commits in turn. The host was busy in all six runs.

| Commit | Stall after the kill, s | After the pause, s | Failed writes |
|---|---|---|---|
| `b1bfc663`, before | 18.5, 5.7, 3.3 | 15.8, 3.7, 3.1 | 0, 0, 0 |
| `3bf713f5`, after | 14.8, 27.9, 26.8 | 12.3, 13.0, 11.8 | 0, 434, 54 |

The cause has not been traced. The first suspect is the client's `Congestion`. It allows a tenth of a second of writes in flight, which is too few when every write takes longer than that.
Another suspect is that a new primary applies its whole log before it serves, while nothing slows a primary down when its followers' engines fall behind.

It has no test, because it shows only as a time under load. Run `workloads/machine-loss.json` to see it.
