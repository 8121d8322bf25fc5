# open-14: a node in the compatibility check could not listen

## Who found it

CI, in one run of 0.4.0.

## What was seen

`up` ended with "Cannot listen on 127.0.0.1:20125; is the port in use?".

## Cause

The message hid the system's error. No check of the project uses that port, the launcher had just found it free, and it is outside the range of outgoing connections.

One process of CI could take it, though. The console's tests let Selenium choose ChromeDriver's port, and its `PortProber` takes any port from 1024 up to that range which is free at the moment. So it could take the port of a stopped node, or of one that was about to start, in any stage. That fits what was seen, but the failed run left no proof.

## Fix

ChromeDriver gets its port from `TestPorts`, like the tests' other servers.

Every port's failure also gives the system's own error, and the process that has the port. So a second case will name its cause.

## Cost

None.

## Test

`AccessTest` checks that the holder is named.
