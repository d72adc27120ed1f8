# A log whose seal was undone was not listed when its server died

Status: fixed

**Found by** a model tester of the fixes to the nodes.

**How it showed.** A paused server's logs were sealed. It went on, and was later killed. `status` listed nothing, `seal --silent-for` sealed nothing, and the room stayed refused.

**Cause.** A node looks at a room when its claims change, or when a recorder that holds it open goes silent. The seal took the room off that recorder's list, and records that undo a seal change no claim.

**Fix.** A node remembers the rooms of sealed runs, and puts them back on their recorder's list when that vouches again.

**Test.** `TestALogWhoseSealWasUndoneIsListedWhenItsRecorderDies` in `internal/capture/node`.

**Cost.** A room's name in memory for each sealed run.
