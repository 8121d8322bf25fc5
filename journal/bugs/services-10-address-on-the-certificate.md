# A vendor's reference put the address on the certificate

Found by an independent tester of hubs and services. The reference was a URL with the address percent-encoded.

**Cause.** Only the literal value was replaced.

**Fix.** `Identifiers.hide` also replaces percent-encoded and base64 forms, three common hashes, and the local part. It cannot know an encoding of the vendor's own.

**Cost.** None.

**Test.** `IdentifiersTest.aReferenceKeepsNoFormOfTheAddress`.
