# screens-6: a column of request ids refused a file, and the console did not say how to go on

**Found by** an independent tester of the console.

**How it showed.** `Request,Customer ID,Status` was refused even with `Status=approved`, until `; Request=*` was added.

**Cause.** `Request` was on the list of headings that name a verdict, and the message gave the command's syntax.

**Fix.** The lists are gone. The console shows [its questions](../questions-about-a-file.md) with one button, and gives an example of two conditions.

**Test.** `ConsoleTest.anOldExportLeavesAReturnedCustomerAlone` takes a file with a column of case numbers.

**Cost.** One press.
