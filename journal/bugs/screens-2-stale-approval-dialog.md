# screens-2: an approval goes by a hold that has ended

**Found** by an independent tester of the console. The dialog said that erasing waits for a hold. The hold was lifted meanwhile, and Approve erased the subject at once.

**Cause.** Only the dialogs for lifting and erasing looked again before they sent.

**Fix.** `freshConfirmation` makes the question anew after a yes, and sends nothing if it has changed. The requester is no longer offered Approve.

**Test.** `ConsoleBrakesTest`, in a browser.

**Cost.** None.
