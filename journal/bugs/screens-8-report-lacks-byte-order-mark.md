# screens-8: the report's CSV has no byte-order mark

**Found** by an independent tester of the console. A spreadsheet could garble its accents.

**Cause.** The console saved the signed file as it came.

**Fix.** The console adds the mark, and `verify` passes over it. The signed bytes are unchanged, so programs that fetch the report see no difference.

**Test.** `ReportTest`, in a browser.

**Cost.** The `verify` of 0.6.0 does not read a file that has the mark.
