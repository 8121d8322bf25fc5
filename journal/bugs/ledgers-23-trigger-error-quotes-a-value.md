# A trigger's error put an erased value into the authority's log

## Found by

An independent tester of PostgreSQL.

## How it showed

A trigger stopped the sweep with a message that quoted an IBAN, which then stayed in every member's data.

## Cause

The server's message was passed on.

## Fix

Of an error inside the team's code, a sweep gives only the function and the SQLSTATE. The message must now be read in the server's log.

## Cost

Only what the fix says.

## Test

`CopiedValuesTest.anErrorOfTheTeamsCodeQuotesNoValue`
