# A restored directory gave a vendor an erased address

Found by an independent tester of the libraries and services' restores. The vendor erased the address of the account's earlier generation. A look-up of that address also found the account.

**Cause.** Neither look-up was compared with the guard.

**Fix.** The hub reads the guard around each look-up for a reopened subject, and uses only the right generation's. Earlier generations' rows are swept without waiting for the vendor. The protocol is unchanged.

**Cost.** Two more calls for a reopened subject. An erasure whose address is lost needs an attestation.

**Test.** `ReopenedSubjectsTest.anErasedGenerationsAddressFindsNobodyAndReachesNoVendor`.
