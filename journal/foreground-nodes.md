# Running a node in a container

## The problem

A node could only be started in the background, so a container had no process to watch. Its heap was a share of the machine among all the bundle's nodes, which is wrong under a limit of its own.
A probe that called `/readyz` by IP address got a 400 under TLS, because Jetty compared the `Host` header with the certificate.

## The process

Java cannot replace its own process, and the node's JVM options must be worked out in Java, from the topology.

| Option | Verdict |
|---|---|
| The command's JVM starts the node and waits for it | It keeps a second JVM inside the memory limit, must pass signals on, and leaves the node behind if it is killed. |
| Run the node inside the command's JVM | Its heap and collector are chosen before it has read the topology. |
| The command prints the node's command line, and `bin/cenotaph` does `exec` | Chosen. The process that was started is the node. |

The line goes to file descriptor 3, so that help and errors print as for any command.

## The heap

A limit counts as the node's own only if it is below the host's memory. Otherwise 17 containers with no limit on one laptop would each size its heap for the whole laptop, and touch three sevenths of it at the start.

Seventeen idle nodes at the least heap had used 4.8 GiB, about 290 MiB each. So 256 MiB comes off the limit first, and the heap is half of the rest. That half is a judgement, and no measurement.
The sizes are tested as arithmetic. No node has been run under a real limit.

`CENOTAPH_NODE_OPTS=-Xmx448m` used to stop a node, because the starting size was still worked out from the default heap. All sizes now follow the operator's.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

`cenotaph run` becomes the node's process. It logs one JSON object a line to standard output, and writes no `node.log`.
On SIGTERM it hands its shards to other copies, stops, and exits with 143. Allow 15 s for that.
It exits with 70 after a failed disk write, and with 1 or 2 if it cannot start. Have it restarted in each of those cases, but not after 78, with which a removed member ends.

| Need | Why |
|---|---|
| Linux with glibc, bash and coreutils, Java 17 or later, and the unpacked release | No image is published. |
| A lasting volume at the host's `dir`, with its bundle copied in | The node keeps its data beside its `node.json`. |
| A name that stays the same, as the host's `address` in the topology | The node's certificate has that name, and the others call it there. |
| An init process, such as `docker run --init` gives | A node that must halt has a watchdog kill it, and nothing inside a container can kill process 1. |

Under a memory limit, the heap is half of what remains after 256 MiB, up to 8 GiB. The rest is for the JVM itself, the storage engine and the page cache.

| Limit | Heap |
|---|--:|
| 768 MiB | 256 MiB |
| 2 GiB | 896 MiB |
| 4 GiB | 1,920 MiB |

A node refuses to start under less than 768 MiB. Each further copy of a shard that it holds adds 128 MiB to that, or 256 MiB in a search or append-log store, up to 32 such copies.
These sizes have not been tried under load in a real container, so begin with 4 GiB and watch the node's memory.

`GET /readyz` needs no token, and is 200 only while the node serves. Under TLS it answers at any name or IP address, so a probe that does not check the certificate can use it.

```yaml
readinessProbe:
  httpGet: {scheme: HTTPS, port: 7400, path: /readyz}
livenessProbe:
  tcpSocket: {port: 7400}
```
