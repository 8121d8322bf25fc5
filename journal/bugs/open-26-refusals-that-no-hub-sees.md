# Refusals that no hub sees leave no event

This is partly fixed. It was a known limit, in two forms.

**A service that reaches no hub** refuses the write itself. The libraries now keep the last 10,000 such writes in memory, and hand them to the gate with `?unanswered=true` after its next answer.
That costs one more call then. The event has the time and the expected generation of that moment. A service that ends first still loses them: a third table would mend that, but changes the `Database` interface that users implement.
A first version retried that call while the caller waited. `check-service`'s gate refused it for ever, so every later write waited out its timeout.
The tests are `test_a_write_that_reached_no_hub_is_audited_later`, and its like in TypeScript.

**A late upload** goes from the app to the S3 server, which refuses it. No part of Cenotaph is on that path, and a hub cannot tell it from an upload that was never made.
An app that asks the hub again, as the manual says, puts the refusal on record. The test is `BucketsTest.aLateUploadThatTheServerRefusesIsAudited`.
