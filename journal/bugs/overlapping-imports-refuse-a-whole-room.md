# Imports that overlap refuse a whole room

**Status: open.** Found by reading, and then shown by its test.

**How it shows.** Two listed replicas' files are imported at once. The one that lacks events ends over 10 s before the other, and the room is refused as `unflushed`.

**Cause.** To the nodes, a peer ran on and listed a member that had no writer.

**Not fixed.** Only the records' own times say that the two ended together. Going by those would let a live peer's slow clock give a false `agree`, so it wasn't built. Importing [one after the other](slow-import-refuses-whole-rooms.md) avoids it.

A run could say that it is an import, but its claim's format is frozen. To give it no duration instead would hide a second writer, which is found by that, and `--complete` is also given to live pipes.

**Test.** `TestASlowerImportOutlastsNoMember`, expected to fail.
