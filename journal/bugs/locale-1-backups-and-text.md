# The host's locale changed what was stored

## How it showed

Under an Arabic locale, a node named its backups in Arabic digits and forgot them at its next start. Certificates then listed no backup, though one held the erased value. With no UTF-8 locale,
as under cron, `Köln` was stored in the audit trail with two replacement characters. Five commands exited with 0 when their output went to a full disk.

## Cause

`"%010d".formatted(n)` uses the default locale. Java decodes arguments by the locale. `PrintWriter` swallows errors.

## Fix

Error Prone's `DefaultLocale` check is an error, and its patch mode rewrote about 90 calls. Only one of them named a stored file. The forbidden-apis plug-in was the other choice, but it also bans the
several hundred formats that have only `%s`. Setting the default locale in `main` would not have covered the libraries that run inside apps.

Backups with other digits in their names are found again. If a host's locale had changed, two could have one number, so such a folder is ordered by time.

The launcher sets a UTF-8 locale. The command refuses an argument that still could not be decoded, prints UTF-8, and checks its output once, at the end of every command.

## Test

`BackupsTest.backupsAreFoundWhateverDigitsTheLocaleHasOrHad`, and two cases of `CenotaphTest`.
