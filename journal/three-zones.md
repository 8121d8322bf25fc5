# A million writes a second in three zones

## The question

One machine has one disk, so it cannot say whether three copies hold 1,000,000 writes/s on separate disks in three zones, 2 ms apart,
while a zone is cut off, loses power and returns. Nor can it say where the time goes at that size.

On one machine 200,000 writes/s cost the servers 16 to 20 cores and 400 MB/s. So a million should need up to 100 cores and 2 GB/s,
and tunnels take about a core on each machine. Thirty machines of eight cores would be half busy, and their disks hold a run's data.
Five more machines carry the authority, and five the load.
