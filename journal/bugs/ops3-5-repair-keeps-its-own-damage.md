# A repair kept the node's own damaged data over a sound replica

## Found by

An independent tester of the operator's tools, who was trying to break the fix of ops2-1.

## How it showed

A primary lost its log and one bit of its data. `accept-loss` exited 0, and the sound replica, which went equally far, was then seeded with the damage.
Both answered 500 for a confirmed row.

## Cause

The repair read a chosen copy whole only if it was not the node's own, and preferred its own among equals.

## Fix

It reads the copies that go furthest in turn, its own data included, and takes the first that is sound. If none is, it refuses unless `--from` names one.

## Test

`DamagedSourceTest.aRepairPrefersASoundReplicaToItsOwnDamagedData`, with the mutant `repair-trusts-its-own-data`, and
`aRepairKeepsItsOwnDamagedDataOnlyAtTheOperatorsWord`.

## Cost

A repair reads the node's data whole. Time not measured. The replica's part has [its own file](ops3-5-replica-takes-a-damaged-seed.md).

## What failed

The first fix checked only what was to replace the data.
