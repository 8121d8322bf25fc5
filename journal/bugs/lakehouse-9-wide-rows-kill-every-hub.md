# A table of 1 MiB ended every hub

**Found by** an independent tester of Iceberg.

**How it showed.** Four files each had one page that unpacked to 400 MB. Each hub that took the round ran out of heap and exited.

**Cause.** Copies claimed memory by the packed size, and searches and counts claimed none.

**Fix.** All three claim `Room` first, by the packed column and its largest page and dictionary, read from the page headers. A file that needs over half of the heap makes the table faulty. Claiming the whole unpacked column would have refused ordinary files with small pages.

**Test.** `SmallHeapTest`, in a JVM of 160 MiB that exits when it runs out.

**Cost.** One small read for each page of a column that unpacks to over 8 MiB.
