# Comparing with other databases

`testing/bench/peers` loads one key-value store in a closed loop, the way Valkey and PostgreSQL are usually measured.

## Results

The goal is twice the best peer, which is Valkey. **It is met for single writes, with a connection for each caller or a shared client,
and missed for batches. The fence costs 11 to 14% of the rate, against a goal of 3%.**

Three rounds, in each of which Valkey and Cenotaph took turns, on a 32-vCPU AMD EPYC virtual machine over loopback. Idle-priority
builds ran on other cores. All servers, Cenotaph's three authority nodes included, shared 8 cores, and the load had 8 others. A run
lasted 8 s. Rates are accepted writes a second; the p99 (for a whole batch) and the CPU are medians.

| Work | System | Callers | The three runs, in thousands a second | p99 ms | CPU-s a million | Against Valkey, by round |
|---|---|--:|---|--:|--:|---|
| One write in flight | Valkey 9.1.0, 6 I/O threads | 3,000 | 123, 104, 73 | 52 | 57 | |
| | Cenotaph, 1 shard, a client each | 3,000 | 269, 259, 211 | 19 | 21 | 2.2, 2.5, 2.9 |
| | Cenotaph, 4 shards, a shared client | 16,384 | 982, 916, 864 | 51 | 5.5 | 8.0, 8.8, 11.9 |
| Batches of 100 | Valkey, 8 shards | 256 | 1,428, 1,370, 1,026 | 29 | 5.6 | |
| | Cenotaph, 4 shards, 4 clients | 768 | 2,019, 1,807, 1,751 | 214 | 4.2 | **1.4, 1.3, 1.7** |

- The machine's speed varied by almost half, so compare within a round. In a slower round, which was cut short, Valkey took 65,000 to
  75,000 single writes a second and Cenotaph 153,000.
- **Cenotaph's p99 for batches is far worse than Valkey's.** Nearly a fifth of the batches hold a refused write, which waits up to 200 ms
  to share an audit commit with others. On full cores the engine also stops at times until a flush ends.
- Valkey syncs every write (`appendfsync always`) and fences in a Lua function. It keeps everything in memory, and each of its
  callers has one connection, to one shard. Its load generator is not in this repository. For single writes, 3,000 callers did
  slightly better than 800; for batches the number was not tuned on this machine.
- Valkey starts empty, with 1 s of warm-up. Cenotaph has 12 to 14 s, for its compiler, and its shared-client case follows the batches
  on the same store. Batches write about 800 MB/s, which few disks sustain.
- PostgreSQL 18.6 was not in these rounds. On another machine of this kind it reached under half of Valkey's rate for both kinds of work.

## What the fence costs

Two clusters, one with no gate, take turns of one second. Each figure is the fenced one over the other, with two standard errors either side.

| Work | Pairs of turns | Rate | Server CPU for a write |
|---|--:|--:|--:|
| Batches of 100, 4 shards, on a RAM disk | 8 | 0.86 (0.83 to 0.89) | 1.27 (1.22 to 1.32) |
| One write in flight, a client each, 1 shard | 6 | 0.89 (0.82 to 0.95) | 1.23 (1.11 to 1.35) |

That includes the barriers, the look-up of each subject, and auditing the one write in 500 that is refused.

## Running it

    mvn -q -pl testing/bench -am test-compile
    alias peers='taskset -c 8-15 testing/bench/peers --server-cores 0-7'
    peers --warmup-s 14 --duration-s 8 --shards 1 1:3000:3000
    peers --warmup-s 12 --duration-s 8 --shards 4 100:768:4 1:16384:1
    peers --warmup-s 9 --duration-s 1 --pairs 8 --shards 4 --dir RAM_DISK 100:768:4
    peers --warmup-s 12 --duration-s 1 --pairs 6 --shards 1 1:3000:3000

The batch cases write up to 30 GB.

It starts three authority nodes and the store's shards on the server cores. Give the load as many cores as the servers,
because the nodes' JVMs are sized by the cores that the command sees.

## Cases

Each argument is `BATCH:CALLERS:CLIENTS`, and prints one line. A caller sends its next batch from the callback that ends
its last. A client has one connection to each shard, and groups writes into messages as it sees fit.

| Case | Meaning |
|---|---|
| `1:800:800` | 800 callers with one write in flight and a client each |
| `1:4096:1` | 4,096 such callers on a shared client |
| `100:256:1` | 256 callers with batches of 100 |

The cases of one command share a cluster. To start from an empty store, give one case.

| Option | Effect | Default |
|---|---|---|
| `--shards N` | The store's nodes | 1 |
| `--no-gate` | Sends writes straight to the same log and engine, and erases nobody. Only test code can do this. | |
| `--pairs N` | Starts a second cluster with no gate, 100 ports higher, and gives each N turns of `--duration-s` | |
| `--warmup-s`, `--duration-s` | Before the first case (later ones get 1 s); of each case | 10, 10 |
| `--dir`, `--base-port` | Where the cluster goes. A failed run's folder is kept. | The temporary folder, 7400 |

## The work and its checks

Each write is a new row of 200 random bytes, synced before it is answered. Subjects follow a Zipf curve (s = 0.99) over
40M ids, of which every 400th is erased beforehand.

The command exits with 1 unless:

- every write for an erased subject is refused, and every other is accepted;
- one in 1,000 accepted rows, chosen at random, reads back unchanged;
- each subject with a refusal has a raw count of zero;
- the audit log has as many refusals as the callers saw.

| Field | Meaning |
|---|---|
| `rate` | Accepted writes a second |
| `p50_ms`, `p99_ms` | For a whole batch |
| `cpu_s_per_m`, `server_cores`, `load_cores` | The nodes' CPU-seconds a million writes; the cores that each side kept busy |
| `turned_away` | Writes answered as overloaded, and sent again 5 ms later |
| `drain_ms` | From the end until the engines had applied everything |
