# A dropped tag's files went, if the metadata file before had gone

**Found by** a review of the fault model's exceptions.

**How it showed.** A tag was made as its snapshot expired, so the catalog dropped it. The owners' clean-up then deleted the only metadata file that had it, and the round deleted the tag's files.

**Cause.** `DroppedRefs.putBack` took a file that it could not read for one with no new tag.

**Fix.** It leaves a note in the hubs' folder, which outlasts the round. No file is deleted until the owners say that they miss no tag. The tag itself cannot be put back, since nothing records it.

**Test.** `HistoryTest.filesStayIfNothingShowsWhichTagsAnExpiryDropped`.

**Cost.** A busy table that keeps very few metadata files may be asked although no tag was made.
