# `rebuild` keeps a garbled payload (open)

**Open. Found by** a model tester of the readers.

**How it shows.** One replica's build decodes a payload wrongly, and `bisect` names the `content` split. `rebuild` of that replica prints a state made from the wrong payload, with no note. `compare` says `reproduced`.

**Cause.** `rebuild` takes its lineage's first record of each event, and holds its payload against no other.

**What would fix it.** Reading the other logs too, and refusing an event whose payloads differ. That wasn't built.

**What to do.** After a `content` split, rebuild a replica that has the true payload.

**Test.** The script `changed-readers/rebuild-keeps-a-garbled-payload`.
