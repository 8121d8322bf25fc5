# A hub unpacked its codecs into its temporary folder

Snappy and Zstandard each copy their native code out of their jar before they load it. A hub's temporary folder is on its data volume, which [may be `noexec`](field-7-settings-of-the-host.md).
Such a hub could not read a topic or a table that uses them, so every erasure stayed partial.

The build now unpacks them into each connector's own `native` folder, and `ConnectorLoader` finds them there. One folder for all would not do, since a JVM gives a library's file to one class loader only.
`testing/outside/run topics` sends with every codec, and then requires that a hub has mapped the installed files. It failed without that.
