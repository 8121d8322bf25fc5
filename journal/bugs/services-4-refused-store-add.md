# A refused `store add` redirected the hubs

Found by an independent tester of hubs and services. A second team asked for a taken name. The command failed, yet erasures then settled against that team's service.

**Cause.** The command wrote the hubs' files before it asked the authority.

**Fix.** It writes them afterwards.

**Cost.** A command that dies in between leaves a faulty store until it is run again.

**Test.** `WeakerServicesTest.aCountedServiceSettlesAnErasureAndNothingCallsItComplete`.
