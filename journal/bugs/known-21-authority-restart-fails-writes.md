# Writes fail while the whole authority restarts under heavy load (open)

## Found by

The testers who listed the known bugs, with `workloads/authority-restart.json`.

## How it showed

All five authority nodes are killed for 2 s at 250,000 writes/s. We ran it alternately on a quiet 32-core machine:

| Commit | Failed writes | Longest wait, s | Server CPU-s a million |
|---|---|---|---|
| `03f48816` | 67,803; 0; 16,026 | 11.4; 10.8; 10.3 | 57.2; 52.5; 54.2 |
| `51900eeb` | 48,681; 21,797; 31,999 | 11.6; 11.3; 11.5 | 55.4; 53.1; 55.5 |

No run broke any other promise. Each had about 1.6 million retries.

## Cause

By reading and arithmetic, not traced. A store may accept nothing until the authority is back. Its gate holds 192 MiB, or about
540,000 of these writes, and turns the rest away as overloaded. The bench retries those, but gives up at once when a shard has
500,000 retries pending. The busiest store takes 112,000 a second, so both are full after about 9 s, which is about how long the
authority is away. No failed write waited for the bench's 30 s.

## Fix

None.

## Test

`GateTest.writesOutlastARestartOfTheWholeAuthority` is expected to fail. It shows the gate's half.

## Cost

None.

## What failed

A larger gate only moves the limit. Not reading from a stream while the gate is full was rejected on paper: writes that sit in the
socket past the client's deadline would end as unknown, where today they are known not to be stored. Raising the bench's limit would
loosen the test. What is left is to make the authority start sooner.

One restart of three idle nodes was traced with `-Xlog:class+load`, on a busy machine and with only the first compiler. A node loaded
12,000 classes and had caught up after about 6.1 s: 1.9 s before it began its gRPC server, 1.1 s for that and HTTP, 1.4 s to open the fence
group, and 1.7 s for the audit group, the poll and the election. No step stands out, so reordering them would gain little. A
class-data archive is the next thing to try. It was not built, since the machine was too busy to run the workload.
