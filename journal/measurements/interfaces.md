# Speed of reads, exports, audits and start-up

What each interface takes, other than [writes through the Java client](one-machine.md). The figures are from one run on a
**shared** machine, so they show orders of magnitude. In an earlier run, under more load, unchanged code was up to three times slower.

## Method

```sh
mvn -q -pl testing/bench -am test-compile
taskset -c 24-31 testing/bench/interfaces --dir /tmp/interfaces    # five minutes; leaves 3.7 GB in that folder
```

The driver starts the default 17 nodes. They and the driver shared 8 cores of a 32-core AMD EPYC virtual machine, on
JDK 17, with other builds and tests (load average 38 to 63). No writes ran beside the reads.

It loads 3.35M rows of 200 bytes. `ledger` (key-value), `warehouse` (append log) and `search` each get 100,000 subjects,
of which the one at rank *r* has 1 + 80,000/*r* rows. A wrong answer stops the run. It checks every get, blob and exported
line, each page's length and one of its values, each audit's count, and two subjects' counts after a restore or restart.

`--only PATTERN` picks cases, `--callers N` sets the threads, and `--loaded` uses an earlier run's cluster once it is up again.

## Short calls

After 3 s of warm-up, 32 callers run a closed loop for 2 s, and then one caller for 1 s. HTTP is the JDK's client on kept
connections, in plain text.

| Call | Java: one caller, p50 / p99 ms | Java: calls/s | HTTP: p50 / p99 ms | HTTP: calls/s |
|---|--:|--:|--:|--:|
| Get, key-value | 2.0 / 14 | 7,500 | 1.2 / 8.6 | 6,800 |
| Get, key-value, subject of 80,001 rows | 1.4 / 13 | 7,900 | 1.7 / 14 | 6,200 |
| Get, append log | 1.6 / 14 | 7,300 | 2.0 / 12 | 6,600 |
| Get, append log, subject of 80,001 rows | 13 / 23 | 630 | 14 / 30 | 620 |
| List 10 rows, key-value | 1.7 / 13 | 8,100 | 2.3 / 14 | 6,200 |
| List 1,000 rows, key-value | 2.8 / 12 | 2,900 | 5.7 / 16 | 1,600 |
| List 10 rows, append log | 0.6 / 12 | 8,400 | 1.0 / 15 | 6,700 |
| List 1,000 rows, append log | 4.3 / 12 | 3,100 | 4.5 / 11 | 690 |
| Search, a word in one row | 0.7 / 7.4 | 8,300 | 1.6 / 9.2 | 6,100 |
| Search, best 20 for a word in all 1.1M rows | 2.2 / 11 | 1,900 | 3.0 / 11 | 1,400 |
| Put, key-value | | | 2.3 / 11 | 5,200 |

Rates near 8,000 are not a node's limit: every call waits for a barrier, and shared barriers are 2 ms apart. With
`--callers 512`, in a later run, key-value gets reached 24,500/s in Java and 14,600/s over HTTP, and HTTP puts 17,400/s.

A get on an append log reads all of its subject's rows, since [it has no index by key](../../docs/stores.md#engines).

## Long calls

Each cell is the fastest and the slowest of two to five runs, in seconds, with no warm-up. The command's times include its JVM's start.

| Call | Java | HTTP | Command |
|---|--:|--:|--:|
| 64 MiB blob, up | 0.36–0.67 | 0.17–0.22 | |
| 64 MiB blob, down | 0.24–0.49 | 0.09–0.13 | |
| Export of 10 rows, from nine stores | | 0.15–0.38 | 0.92–0.94 |
| Export of 500,000 rows, from nine stores | | 3.9–6.5 | 4.5–5.6 |
| Audit of a subject with 10 refusals | 0.009–0.035 | 0.007–0.027 | 0.63–0.75 |
| Audit of a subject with 100,000 refusals | 0.14–0.24 | 1.3–1.5 | 2.6–3.2, in a later run |
| `status SUBJECT`, mostly the command's start | | | 0.72–0.81 |

## Backups and start-up

One run each through the command, in seconds. Each store holds about 1.1M rows. Its backup is on the data's file system,
so [it shares files by hard links](../../docs/stores.md); a backup to another disk was not timed.

| Node | `backup` | `restore` | `start --wait` afterwards |
|---|--:|--:|--:|
| `ledger-0` | 0.6 | 1.0 | 3.6 |
| `warehouse-0` | 0.9 | 1.1 | 4.2 |
| `search-0` | 0.7 | 1.3 | 4.7 |
| `authority-0` | 0.8 | not timed | |

| All 17 nodes | Seconds |
|---|--:|
| `up`, empty | 20 |
| `up`, loaded, after a clean `down` | 17 |
| `down`, loaded | 2.3 |
