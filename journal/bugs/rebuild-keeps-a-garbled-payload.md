# `rebuild` kept a garbled payload

**Found by** a model tester of the readers.

**How it showed.** One replica's build decoded a payload wrongly, and `bisect` named the `content` split. `rebuild` of that replica printed a state made from the wrong payload, with no note.

**Cause.** `rebuild` took its lineage's first record of each event, and held its payload against no other.

**Fix.** It hears the other logs first (`rebuild/payloads.go`). Where one has another payload, both are applied to the rebuilt state, and it refuses unless they leave the same. A log that is alone against two is outvoted, as in a verdict. Of two replicas neither can be rebuilt across that event, since either may be the garbled one: `--since` past it is the caller's word.

`compare` still says `reproduced` of such a room, which is true: it asks whether the reducer gives each record.

**Test.** `TestARebuildHoldsItsPayloadsAgainstTheOtherLogs`. The tester's script wasn't at hand.

**Cost.** It reads its own lineage twice, and the room's other logs once, from its start on. It holds about eight bytes for each event.
