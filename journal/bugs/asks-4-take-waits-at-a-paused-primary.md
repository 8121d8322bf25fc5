# asks-4: `take` waits 15 s at a paused primary

## Who found it

An independent tester of recent fixes.

## What was seen

After a takeover, it waited 15 s where 0.4.0 waited 3.

## Cause

The fix of [wires-4](wires-4-slow-take-makes-dead-letters.md) could not tell a slow node from a replaced one.

## Fix

While a take is silent, the library reads the shard table every 3 s, and moves on if the node no longer leads.

## Cost

A thread for each take in Python.

## Test

The case "a take leaves a silent node that has lost its shard" of `sdk/client-cases.json`, which both libraries run.
