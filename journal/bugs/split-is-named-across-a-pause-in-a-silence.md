# A split is named across a pause that hides an earlier one

**Status: open.** Found by the model that made silences refuse answers.

**How it shows.** A replica closes, drifts during a stay on a server that is cut off, comes back and misapplies an event. `bisect` names that event, and the drift only once the stay is sent.

**Cause,** by reading. A pause in which a log missed no event casts no doubt on a later split.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestASplitIsNotNamedAcrossAPauseThatMayHoldAnUnheardRun'`
