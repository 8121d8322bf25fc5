# An overruled copy's reopening lifted a later erasure

## Found by

The fixer of the recovery, who ran `RandomSourcesTest` with 500 seeds. Seed 448 failed.

## How it showed

One history erased and reopened a subject. The other erased her later, at the same position. A recovery that overruled the first left her live, and said nothing.
By reading and then in a test, it did the same if the erasure was older than both histories, and had been asked for again after a restore.

## Cause

Equal erasures hash alike, so `LastWords` took the two for one that the histories shared. `LateReopenings`, which knows of that, passed over overruled copies.

## Fix

Two fences with different known times are two erasures, and the later word stands. What `LastWords` cannot compare goes to `LateReopenings`, which asks the operator
if the erasure may have been asked for since something was lost.

## Test

`LateReopeningsTest.anOverruledReopeningLiftsNoLaterErasureThatHashesLikeItsOwn` and `norUnaskedOneThatWasRepeatedAfterARecovery`. Both were seen to fail. The random test then passed with 1,000 seeds.

## Cost

A recovery with `--overrule` may have one more question.

## What failed

Nothing.
