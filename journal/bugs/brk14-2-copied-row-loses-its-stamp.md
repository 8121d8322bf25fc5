# A kept row that is copied without its stamp is never anonymized

This is partly open. [brk14-1](brk14-1-stamps-after-their-fix.md) has its finder, cause, fix and tests, and what remains.
