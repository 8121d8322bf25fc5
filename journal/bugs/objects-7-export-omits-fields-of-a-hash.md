# objects-7: a Redis export left out the fields that another client added

**Found by** an independent tester of S3 and Redis.

**How it showed.** An app put `profile` through the library, and an older one ran `HSET` on the same key. The export had only the library's value.

**Cause.** Any hash with a stamp was taken for the library's alone.

**Fix.** A hash with any other field is exported in `DUMP` format.

**Test.** `OtherClientsTest.anExportHasTheFieldsThatAnotherClientAddedToTheLibrarysKey`.

**Cost.** The script reads each value once more. `HLEN` would avoid that, but agents' users do not have that right.
