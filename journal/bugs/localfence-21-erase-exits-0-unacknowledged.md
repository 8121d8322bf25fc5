# localfence-21: `erase` exits with 0 when it is not acknowledged

**Found** by an independent tester of the local fence. No hub could reach a service with a local fence. The text said so, but a script saw success.

**Cause.** The exit code ignored the missing guard.

**Fix.** It exits with 5. The list of erasures says which still lack a guard, so one that has got it meanwhile exits with 0.

**Test.** `test_local_fence.py`.

**Cost.** None.
