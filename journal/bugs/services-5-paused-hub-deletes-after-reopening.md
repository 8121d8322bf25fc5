# A paused hub deleted a reopened customer's rows

Found by an independent tester of hubs and services. A hub was paused between announcing a call and sending it. The operator attested that no call was running, and reopened. The hub woke and sent it.

**Cause.** An attestation ended every open call, though the store's owner can speak only for those that have arrived.

**Fix.** While a call is open, `attest` first has every hub in service finish what it has announced. From level 5 it also ends no call that was announced after that question. A time limit on announcements was considered, and only narrows the window.

**Cost.** `attest` is refused while a call is open and any hub is silent, even one that never had the call.

**Test.** `WeakerServicesTest.soDoesTheCallOfAHubThatDied` and `TestimonyTest.anAttestationEndsNoCallThatBeganAfterTheHubsWereAsked`.
