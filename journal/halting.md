# A halt that never ended

## The problem

A node halts when a write to its disk fails. In a fault run on separate machines, a disk filled while two replicas were purging, and both
froze instead. Their ports stayed open, so `cenotaph up` took them for running, and 929 erasures stayed partial for eight minutes, until
they were killed by hand. No answer was wrong. An earlier run with full disks and a purge had passed, presumably because no compaction was open just then.

`gdb` showed the JVM's own thread joining `rocksdb:low`, and that thread waiting to enter the stopped JVM: in one process to call an event
listener, and in the other asleep in a purge's rest. We had assumed that `Runtime.halt` ends a process at once. It skips Java's shutdown
hooks, but it stops every Java thread and then calls C's `exit`, and RocksDB's exit handler waits for its background jobs.

## Options

| Option | Verdict |
|---|---|
| Close the database before halting | No. A halt means that the node's state cannot be trusted, and a close waits for calls in progress. |
| No Java listeners on RocksDB's threads | It would end the deadlock, but the exit would still wait for a paced merge, which can take minutes. |
| A watchdog thread | It is stopped with the rest. |
| Send itself SIGKILL | `ProcessHandle` refuses the current process, and the exit status would always be lost. |
| Call `_exit` | Java 17 has no way without native code of our own. |
| **A shell that stands by** | Chosen. It reads a pipe from the node, so it ends when the node does and cannot hit a reused process id. After a second it kills the node. |

`HaltTest` halts inside a purge's compaction. Before the change the process was still there after 8 s, and with it the test takes 1.5 s.
A stop that fails part way now halts too, since it may have left the database open. By HotSpot's source, `-XX:+ExitOnOutOfMemoryError` calls `_exit`; we did not try it.

If no process can be started, the node logs that and halts as before.
