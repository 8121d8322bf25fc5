# A replica gave up its sound rows for a damaged backup

## Found by

An independent tester of the operator's tools, as the second half of [ops3-5](ops3-5-repair-keeps-its-own-damage.md).

## How it showed

A replica that needed a seed was sent a damaged one. It became ready, raised no alert, and answered 500 for a row that it had been serving.
The sound value was left only in a set-aside backup, which expires.

## Cause

The replica read the backup only after it had closed its data, and swapped it in whatever it found, so as not to stay out for good.

## Fix

A replica that has rows reads the backup as part of the fetch, and deletes a damaged one. It keeps its rows, is not ready, and gives the damage as its reason
for not following. It fetches again, so a sound backup ends the wait. `accept-loss` on the replica sets its rows aside and takes the backup as it is.

## Test

The three tests of `DamagedSourceTest` that send a replica a damaged backup, with the mutant `replica-takes-a-damaged-seed`.

## Cost

Such a replica falls behind until someone acts. It fetches the backup again after 5 s, doubling to 5 minutes. One of three copies must rejoin by itself, and has
[a rule of its own](damage-spread-by-a-rebuild.md).

## What failed

The fix of ops2-1 set the rows aside and went on. Its test asked for just that, and now asks for it after `accept-loss`.
