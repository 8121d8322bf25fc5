# A Python vendor that declared no needs logged addresses

Suspected by an independent tester of services. The library left tracebacks out only if the service declared `needs`, but `--needs` alone makes the hub send addresses.

**Fix.** No attested service's traceback is logged.

**Cost.** Its log has only the error's type.

**Test.** `test_a_vendor_that_declares_no_needs_logs_no_address`.
