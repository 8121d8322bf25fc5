# screens-5: the report's page disagrees with its downloads

**Found** by an independent tester of the console. The old month's totals stood under a newly chosen month, and were never counted again.

**Cause.** The page loaded once, and ignored its field.

**Fix.** It names its month and time, counts again every 10 s and after a download, and hides the totals when the field changes.

**Test.** `ReportTest`, in a browser.

**Cost.** None.
