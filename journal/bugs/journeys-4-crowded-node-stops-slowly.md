# journeys-4: a node with many copies does not stop within 15 s

**Found by** an independent tester of whole journeys.

**How it showed.** The last node of a store of 40 shards exited 28 s after its signal, while an app wrote.

**Cause.** `StoreNode.close` closes the copies one after another, and each has waits of its own.

**Still open.** No fix was tried, and it has no test.
