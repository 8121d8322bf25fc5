# An authority node that could not save its Raft term went on serving

## Found by

A comparison of the project with Ratis's own issues (RATIS-2645).

## How it showed

With `raft-meta` unwritable, a follower stayed "serving" with the old term on its disk. No lost data was seen.

## Cause

Ratis changes the term in memory, and then saves it. If that fails, it fails one call and carries on.

## Fix

A member sends no reply that names a term until the file has it. It halts if a term that it has entered is still missing after 30 s. [steady-5](steady-5-an-earlier-term-is-saved-last.md) adds to that.

## Test

`AuthorityFaultsTest.aMemberThatCannotSaveItsTermStops`.

## Cost

One read of a small file for each new term. A disk that takes 30 s to save a term halts its node.

## What failed

The first version halted at once, and read the term under the lock of Ratis's server. Most new clusters then lost a node at their first election. In Ratis 3.3.1 a
candidate raises its term under the lock of another object, so no lock tells a save in progress from one that failed.
