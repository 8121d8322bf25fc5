# Open: a takeover on a full machine can stall writes for many seconds

[The runs](../measurements/rounds-under-faults.md) show it three times. A killed primary stalled writes for 16 s when its store was offered more than it could take, and for 31 s on a busy host. Writes failed in both runs. Clean restarts at 200,000 writes a second stalled them for up to 10.6 s. No run lost a confirmed write.

The cause has not been traced. One suspect is that a new primary applies its whole log before it serves, while nothing slows a primary down when its followers' engines fall behind.

It has no test, because it shows only as a time under load. Run `workloads/machine-loss.json` to see it.
