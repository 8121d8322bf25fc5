# Lifting a hold changed a request's time in the console

## Found by

An independent tester of the console, in Chromium.

## How it showed

"Requested" became the time of the lift.

## Cause

The API gave that time. It is the first part of authority-11.

## Fix

That of authority-11. The console needed no change.

## Test

`ConsoleAnswersTest.aLiftKeepsTheTimeOfTheRequest`.

## Cost

None of its own.
