# Baselines

| Tag | Commit | What it is |
|---|---|---|
| `baseline` | `55c3ee815ebec6f302dd945e1b077d0594b443ef` | The first commit on which `cenotaph demo` passed: 17 processes, 14 s |
| `baseline-bench` | `e0ca4354cf4b21de44362b26e226d0a2a12b319d` | The same servers with a working `cenotaph bench` and the optional lease, before any tuning |
| `baseline-copies` | `e744040b0ecf9c3852cd7e367488968c6ab07a57` | The first commit on which `machine-loss.json` was run and passed, with no violation or failed write. It missed every goal for latency. |

The bench first ran at `5e31bbe`. On an idle 32-core virtual machine, `main.json` for 45 s at 200,000 writes/s gave this
in three runs of that commit, with no violation:

| Writes/s reached | Server CPU-s for a million | Complete p99 | Acknowledgement p99 |
|---|---|---|---|
| 83,700, 52,400 and 55,000 | 252, 368 and 359 | 38 to 41 s | 241 to 290 ms |

Its load generator fell 40 s behind, so those runs time the generator as much as the servers. That is why the tag is on
the commit that mended the generator. On an idle machine `baseline-bench` took 200,000 writes/s with a write p99 of 1.2, 4.1
and 21 s in three runs; `measurements/one-machine.md` has them beside today's.
