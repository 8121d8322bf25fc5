# A table that came back withdrew nothing

A service had an unlisted table, so its confirmations were withdrawn. The table was dropped, the erasures completed, and within a second another unlisted table appeared. The hub reported the fault and the service logged it, but every erasure stayed `complete` for as long as the table stood.

It showed as one failure of `test_a_withdrawn_confirmation_dates_no_answer` in a whole CI run. The test was right.

**Cause.** `FaultWatch` surveys a store once a second, and withdraws when a fault that may hold erased rows begins. That is sound only if no pass confirms before the watch has seen the fault end. A pass that inspects its findings makes sure of that. But a service with no kept rows skips the inspection, so its pass confirmed on the first good count. If the next count failed before the next survey, the watch saw one unbroken fault, for which it had already withdrawn.

**Fix.** A pass with nothing to inspect fails while the last survey has a fault that stops confirmations. That costs no call. The end of a fault already ends every back-off, so a confirmation comes at most a second later.

Withdrawing at every survey with such a fault was rejected on paper. A survey that began just before the good count would take back a sound confirmation, and the certificate would list that withdrawal.

**Test.** `FaultyStoreTest.aStoreWithNothingToInspectConfirmsNothingUntilItsFaultIsSeenToEnd` failed without the fix. On a real cluster, a script dropped the table, waited for the completion, created it again and made the hub count at once. The withdrawal was missed in 5 of 12 rounds before, and in none of 12 after.
