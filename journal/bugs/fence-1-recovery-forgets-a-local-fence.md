# A recovery forgot that a fence was local

`testing/outside/services.py` found this on its first run, with both seeds. The authority was restored from a backup that predated the change to `local`. With the service out of reach, the next erasure got 202, while the service still went by guards that lacked it.

The recovery merged the mode from the hubs' memory of their orders. But a hub remembers only a chosen few fields of each store's directives, and the new one was not among them. A hub did learn the mode again from the service's database, but only once it reached the service.

The hubs now remember it. A hub may also be lost with the authority, so a recovery that lacks any hub waits for every fenced service's guards until a hub has read that service's epoch.
