# Some spellings of ENABLE left a team's policy off

## Found by

An independent tester of the fixes for 0.5.0. No release has it.

## How it showed

An app still read every row, as when the schema's name had a space.

## Cause

[The fix of pgapp-24](pgapp-24-policy-before-it-is-enabled.md) made a pattern the only way to notice that statement.

## Fix

For an altered table that has policies, those words count anywhere in the text. So one text that enables one table and alters another can put the second's policies in force early.

## Test

`DriftTest.noSpellingOfAnEnableLeavesTheTeamsPolicyOff`.
