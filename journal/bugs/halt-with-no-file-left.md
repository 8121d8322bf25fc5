# A halting node that could not start a process hung with its ports open

## Found by

A developer, while reading the code for known-22.

## How it showed

A test process used up its file descriptors and halted during a RocksDB compaction. It was still there after 60 s.

## Cause

A halt needs another process to [stand by](../halting.md), and started it only then. Whatever makes a node halt can also keep it
from starting one.

## Fix

A node starts the stand-by shell as it starts, and a halt only writes it a line. The shell also kills the node if it cannot start
the program that waits. If the shell has gone, a halt starts another.

## Test

`HaltTest.soDoesOneThatHasNoFileLeftToOpen`, which hangs for its 60 s without the early start.

## Cost

One idle `sh` for each node. A node on a machine with no `/bin/sh` now says so and does not start.

## What failed

An array too long for any heap, with `-XX:+ExitOnOutOfMemoryError`, ended the process by an abort, which can dump personal data to a
core file. Java lets no process send itself SIGKILL.
