# An authority that was started empty outranked the archive

## Found by

An independent tester of backups and recovery.

## How it showed

The recovery went on from the empty disk and its chain of checkpoints, so an approval was lost and `verify --extends` failed.

## Cause

The Raft terms of unrelated histories were compared.

## Fix

A disk that was founded at another time, and has erased nobody, ranks last and gives no chain. The chain of a disk that was put back competes by its length, and not by its term.

## Cost

None.

## Test

`EmptyStartTest`.
