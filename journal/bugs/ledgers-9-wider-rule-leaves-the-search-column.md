# A wider rule left the value in the search column

## Found by

An independent tester of PostgreSQL.

## How it showed

An e-mail address joined `anonymize` after an erasure, and a search still found it.

## Cause

Anonymized rows lost the column with the triggers off.

## Fix

Such an update also makes the server's search columns anew, in `MadeColumns`.

## Cost

See [the rule for triggers](../postgres-trigger-rule.md).

## Test

`CopiedValuesTest.theServersSearchColumnKeepsWhatStaysAndLosesWhatAWiderRuleClears`
