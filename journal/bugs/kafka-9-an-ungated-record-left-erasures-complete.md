# An ungated record left erasures complete

It was found by reading the code against the promises. A record that skipped the gate could be an erased subject's, and that erasure stayed complete.

**Cause.** The fault stopped only new confirmations, so that one stray record would not make every erasure partial.

**Fix.** It now withdraws the store's confirmations until the record has left, and that is the cost.

**Test.** `KafkaViewsTest.aRecordWithNoHeaderTakesConfirmationsBackUntilItHasLeft` shows it.
