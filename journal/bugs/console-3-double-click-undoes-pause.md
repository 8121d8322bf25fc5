# A double click paused a store and resumed it

## Found by

An independent tester of the console, in Chromium.

## How it showed

Two clicks on Pause, 150 to 400 ms apart, left the store running. Resume was alike.

## Cause

The button became its opposite between the clicks, and kept the focus.

## Fix

Pause and Resume are two buttons that never change. The second click of a double click does nothing, since a new badge can shift the columns.

## Test

`ConsoleAnswersTest.aSecondPressDoesNotUndoAPause`. `ConsoleTest` now expects the focus to stay on Pause.

## Cost

One more button in each row.

## What failed

Ignoring presses for a moment after a change was rejected on paper: it would also drop a quick, deliberate one.
