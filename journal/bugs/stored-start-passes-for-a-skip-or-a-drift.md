# A stored start passes for a skip or a drift

**Status: open.** Found by the model that fixed [a wider bug](healthy-stored-room-is-split-and-listed.md).

**How it shows.** A healthy replica begins from a stored state, and logs no restore. The room is split by a skip of an event that the state held, or by a drift that only a loader's restore shows.

**Cause,** by reading. A real fault can have the same records, and the refusal `earlier` covers only a log's first check.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/debug/verdict -run 'ThatBeganStored'`
