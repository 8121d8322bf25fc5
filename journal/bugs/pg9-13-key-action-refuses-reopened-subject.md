# A reopened subject's write got CE001 under a foreign key's action

## Found by

An independent tester, on the real system.

## How it showed

A reopened customer deleted a card that orders referred to by `SET NULL`, and orders had a `BEFORE` audit trigger. The delete was refused in spite of `cenotaph.carry`.
So was a change of her id under `ON UPDATE CASCADE`.

## Cause

Every write under a key's action was judged by the generation that its row had. In a trigger's insert that is the default, and in a row whose subject changes it is the former subject's.

## Fix

The stored generation counts only for an update that keeps the row's subject. Other writes under the action have the generation that they state or that the transaction carries, like any trigger's.

## Test

`KeyActionsTest`.

## Cost

None.

## What failed

Nothing.
