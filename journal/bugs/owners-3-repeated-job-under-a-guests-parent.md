# owners-3: a repeated job brings a row back under a guest's parent

**Found by** an independent tester of the fixes to PostgreSQL. Release 0.6.0 has it too.

**How it showed.** A job stored an item in a guest's cart. The item moved to Ann's cart, she was erased, and the job ran again. The item showed with her name.

**Cause.** The trigger `!cenotaph_swept_key` checks a row with no owners only if it has no link. This row has a link, to a parent of nobody's.

**Still open.** It should check every new row whose owners come out empty, unless the writer stated that stamp.

**Test.** It has none yet.
