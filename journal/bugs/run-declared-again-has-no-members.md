# A run that was declared again after a restore had lost its list of members

Status: fixed

**Found by** a model that read the code, as a lead.

**How it showed.** A replica listed a new member in a run that closed after the backup. After a restore of all nodes the run was a gap, as it should be, but the room had the older list. So past that gap nobody missed the new member.

**Cause.** A recorder remembered only the place and the length of a finished run.

**Fix.** It remembers the list too. The other two fields that it leaves out change nothing. A run with positions concludes no more than it outruns, and the session of an abandoned one has ended by then.

**Test.** `TestTheMembersOfARunThatClosedSinceTheBackupAreDeclaredAgain` in `internal/capture/node`.

**Cost.** Up to 8 MiB in a recorder. Past that the oldest runs keep no list, and a run with no records is not remembered.
