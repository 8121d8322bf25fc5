# open-14: a node in the compatibility check could not listen

## Who found it

CI, in one run of 0.4.0. The cause is still unknown.

## What was seen

`up` ended with "Cannot listen on 127.0.0.1:20125; is the port in use?".

## Cause

The message hid the system's error. No check of the project uses that port, the launcher had just found it free, and it is outside the range of outgoing connections. That leaves a process outside CI, or another error than a taken port.

## Fix

Every port's failure now gives the system's own error, and the process that has the port. So a second case will name its cause. There has been none since.

## Cost

None.

## Test

`AccessTest` checks that the holder is named.
