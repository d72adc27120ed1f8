# An unlisted newcomer on a silent server hides an earlier split

**Status: open.** Found by the fault simulation's test of asking again.

**How it shows.** In a room with no `members` list, a replica's only run is on a server that is cut off, and goes wrong. `bisect` names a later split of the known replicas, which is real, and the earlier one once the server is back. It does the same if the newcomer has since loaded a sound state on a server that answers.

**Cause.** An unknown replica is suspected only for `agree`.

**Not fixed.** No record points to it, so a fix refuses every split of every such room while any recorder is silent, unless its replicas are named. That wasn't built: the narrower refusal of [every pause](split-is-named-across-a-pause-in-a-silence.md) already took half the pages without hashes.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestASplitIsNotNamedWhileAnUnlistedNewcomerMayHoldAnEarlierOne'`
