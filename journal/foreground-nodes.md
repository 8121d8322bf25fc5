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
