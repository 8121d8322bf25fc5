# Two stores undid each other's rounds

**Found by** an independent tester of Iceberg.

**How it showed.** One table was added to two stores, for its payer and its payee. Erasures stayed partial with no fault.

**Cause.** Each took the other's seal for none, and began again.

**Fix.** A seal names its store, and any other store is faulty and leaves the table alone. `cenotaph status` showed faults only beside a store's own nodes, and now names those of the hubs' stores too. `store add` cannot refuse it, since a connector's check does not know the store's name.

**Test.** `UncountedTest.aSecondStoreLeavesTheTableToTheFirstAndSaysSo`.

**Cost.** To move a table to a store of another name, drop its branch `cenotaph`.
