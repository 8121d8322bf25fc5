# Refusals that no hub sees leave no event

This is open, and no fix has been tried. It was a known limit, in two forms.

**A service that reaches no hub** refuses the write itself. The library would have to keep the refusal in a third table, and the gate would need a call that takes past refusals.
That changes the `Database` interface that users implement. The test is `test_a_write_that_reached_no_hub_is_audited_later`.

**A late upload** goes from the app to the S3 server, which refuses it. No part of Cenotaph is on that path, and a hub cannot tell it from an upload that was never made.
An app that asks the hub again, as the manual says, puts the refusal on record. The test is `BucketsTest.aLateUploadThatTheServerRefusesIsAudited`.
