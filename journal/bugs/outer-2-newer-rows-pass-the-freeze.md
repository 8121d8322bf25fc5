# `delete-newer-rows` ran before holds were confirmed

Found by the developer of the hubs, from a lead, by reading. An erased subject cannot be held, so the order consulted no hold. But newer rows mostly follow a recovery that forgot a reopening, and any hold with it.

**Fix.** The route makes the same check as `reopened-rows old`, in `LiveRows`.

**Cost.** After a recovery, the order waits until the holds are confirmed.

**Test.** `HubFaultsTest.anAuthorityThatLostEveryDiskLearnsOfTheServicesFromTheHubs`.
