# counsel-15: lifting a hold destroys overdue rows with no warning

**Found** by an independent tester of holds and proof. The question said that nothing was waiting, and the held row went seconds later.

**Cause.** `LiftView` looked only at requests.

**Fix.** It names the kept rows, and says which are past their date.

**Test.** `AgreeingViewsTest.everyViewAgrees`.

**Cost.** None.
