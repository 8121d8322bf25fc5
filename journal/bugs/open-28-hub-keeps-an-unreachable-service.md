# A hub that alone could not reach a service kept it

It was a known limit. Erasures stayed partial until `store move`.

**Cause.** Only a hub's death moved a service.

**Fix.** While any hub has trouble with a store, all try it each second and tell each other (`Reachability`). A hub that fails eight times in a row yields to one that succeeds as often. Yielding on failure alone would pass a dead service back and forth.

**Cost.** One call a second between each pair of hubs.

**Test.** `ServiceTest.aHubThatAloneCannotReachAServiceHandsItOver`.
