# counsel-16: a certificate calls a row hidden that apps read

**Found** by an independent tester of holds and proof. A kept transfer had a live second owner, and so stayed visible. `verify` said that it was kept hidden.

**Cause.** The word was in the sentence's pattern. No store reports it.

**Fix.** The word is gone, from the console too.

**Test.** `CertificatePageTest.keptRowsAreNotCalledHiddenAndTheirHoldIsNamed`.

**Cost.** None.
