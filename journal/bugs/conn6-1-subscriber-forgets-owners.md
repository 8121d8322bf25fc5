# A subscriber lost owners that its publisher kept

## Found by

An independent tester of the connectors, with a publisher and a subscriber that were both stores.

## How it showed

`ON DELETE SET NULL` cleared one side of a shared row. On the subscriber, the other owner's erasure then deleted the row, and the first owner's left her
name in it. A row that one transaction deleted and inserted again, under an address that its owner had left, outlasted her erasure.

## Cause

A subscriber applies a key's action as a plain update, which the judge took for an app taking an owner off the row. Its deletes fire no trigger for
statements, and one of those told the judge that the key's rows were only out of sight.

## Fix

On a subscriber, a cleared join keeps its owners if the parent has gone or the update brings the publisher's loose key. A row trigger notes its deletes.

## Test

`SubscriberTest`, whose first two cases failed before.

## Cost

Each row that is deleted from a joined table reads one more setting. Not measured.

## What failed

Nothing. Never ending a former holder's claim on a subscriber was dropped on paper, since the claim would reach the next subject's rows.
