# `attach` never got two tables that were each always being read

## Found by

An independent tester who tried to break the fix of pg5-4, which caused it.

## How it showed

With overlapping reads of 1.2 s on two tables, `attach` failed after 21 s. Release 0.2.0 took 3 to 4 s.

## Cause

So that no app is ended for a deadlock, it waited at most 0.7 s for any table but the first.

## Fix

After 12 s of short waits it waits 2 s for each table, as 0.2.0 did.

## Test

`AttachLocksTest.itGetsTwoTablesThatAreEachAlwaysBeingRead`. It passed in my one run without the fix, since the readers can leave a gap by chance, so the
tester's script is the evidence.

## Cost

Such an attach takes over 12 s. From then on, an app that reads one table and then another can be ended with `40P01`.

## What failed

Whether a reader will go on to a held table cannot be known while it reads, so no wait beyond `deadlock_timeout` is free of that
risk.
