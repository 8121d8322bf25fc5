# `store add` with a taken name replaced another team's store

Found by the developer of the hubs, from a lead, by reading. With the same kind and level it counted as a change of address, so the first service was never swept again.

**Fix.** Another URL, endpoint, bucket or prefix needs `--new-address`.

**Cost.** Scripts that move a store need that option.

**Test.** `ServiceTest`, where the store `absent` gets its right address.
