# screens-7: the file form cuts its fields short

**Found** by an independent tester of the console. At 1280 pixels, the file's name and the filter could not be read.

**Cause.** Five fields shared half the page.

**Fix.** The form has the whole width.

**Test.** `ConsoleBrakesTest.theFileFormHasRoomForItsExamples`.

**Cost.** None.
