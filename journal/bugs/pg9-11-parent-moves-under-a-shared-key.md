# A row is anonymized after its parent moves under a shared key

This is partly open. [pg9-1](pg9-1-dates-of-joined-rows.md) has its finder, cause, fix and tests, and what remains.
