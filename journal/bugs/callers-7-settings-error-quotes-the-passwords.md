# callers-7: an error in the settings quoted the passwords

**Found by** an independent tester of roles and secrets.

**How it showed.** A store's settings had a JSON string where an object belongs. `store add` printed Kafka's password and an S3 key, and a service's token went into the hub's log.

**Cause.** `Json.explain` passed on Jackson's message, which quotes the value. The exception's cause had it too.

**Fix.** For any value of the wrong type, `Json.parse` names only the field and what it must be, and drops Jackson's exception.

**Test.** `JsonTest.noErrorQuotesAValueOfTheWrongType`.

**Cost.** A mistyped word is no longer quoted back. The message lists the words that are allowed.
