# A vendor that joined before the directory lost its addresses

Found by the developer of the hubs, from a lead, by reading. The accounts service was swept at once until it was named the directory. The vendor was then never asked, and the erasure settled as `not_checked`.

**Fix.** `--needs` is refused while no store is the directory. Doubting every erasure that the directory has confirmed was rejected on paper, because each would need an attestation after a recovery.

**Cost.** The directory must be added first. Retiring it while a vendor needs it is still allowed.

**Test.** `WeakerServicesTest`, where the mailer is first added too early.
