# Exports failed if one hub could not reach a service

Found by an independent tester of hubs and services. Exports and look-ups by address failed even after `store move`.

**Cause.** The authority took the first hub's failure as final.

**Fix.** It tries the next hub after a quick failure, and remembers for each store where to begin. After a slow failure, the next request begins at another hub.

**Cost.** A failing store is asked once through each hub.

**Test.** `ServiceTest.anExportGoesThroughWhicheverHubReachesTheService`.
