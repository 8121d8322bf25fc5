# A request that was due tomorrow was due "in 2 days"

## Found by

An independent tester of the console, in Chromium.

## How it showed

Before noon UTC, with a due date of the next day.

## Cause

Distances were rounded to the nearest unit, and a day ends at 23:59:59.

## Fix

Days are counted on the calendar in UTC, and shorter units are rounded towards now.

## Test

`ConsoleAnswersTest.aRequestThatIsDueTomorrowSaysSo`.

## Cost

None known.
