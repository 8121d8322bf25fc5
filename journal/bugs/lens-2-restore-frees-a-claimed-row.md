# A restore showed a guest's row that an erased subject had claimed

## Found by

An independent tester of the fixes to PostgreSQL, before their release.

## How it showed

Ann claimed a guest order, in a table without `moves`, and was erased. After a restore her address showed, with no alert.

## Cause

The fix of [pgops-5](pgops-5-restore-undoes-a-rename.md) recorded only what `moves` allows.

## Fix

A row of nobody's that gains an owner is recorded as a move, in any table. That includes a row which gains its first referrer.

## Cost

An app with guests needs an administrator after more restores.

## Test

`LostMovesTest.soDoesAClaimOfNobodysRowInATableThatDoesNotMove`.

It was seen to fail when only tables with `moves` recorded a claim.
