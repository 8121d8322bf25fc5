# A team's policy took effect before it was enabled

## Found by

An independent tester of the PostgreSQL connector, who worked as an app.

## How it showed

`CREATE POLICY` hid every live row, and `DROP POLICY` did not bring them back.

## Cause

Without event triggers nothing sees an `ENABLE`, so any new policy was taken for one.

## Fix

The event triggers are required, and only an `ENABLE` or a `FORCE` counts. It is still found in the statement's text, since it changes
nothing in the catalogue. Comments and SQL functions are now searched too.

## Cost

A restrictive policy still binds from its creation, since no other policy can offset one.

## Test

`DriftTest.theTeamsPolicyTakesEffectOnlyOnceItIsEnabled`.
