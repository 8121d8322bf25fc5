# counsel-20: `"for": "1825"` keeps rows for half an hour

**Found** by an independent tester of holds and proof. `attach` took a bare number, which PostgreSQL reads as seconds, and `6m`, which it reads as minutes.

**Cause.** Any positive interval passed.

**Fix.** `KeepCheck` wants a unit after each number, and refuses `m`. Only `attach` checks, so a running store does not turn faulty at the upgrade.

**Test.** `KeptLedgerTest.aPeriodMustSpellOutItsUnits`.

**Cost.** None.
