# Lanes that read at the same time wrote to one list

**Found by** reading what each of the pass's goroutines may write. No release had it.

**How it showed.** Logs that began in a running room each had an event that changed nothing, in a round of 512 events or more. The race detector fired, and `Tally.Ignored` came in any order. Two appends at once could have lost an entry, and with it the refusal to call a later split the earliest. No wrong answer was seen.

**Cause.** `plain` says which records a lane may take beside others. It didn't know that `feed` notes such an event in a list of the whole pass.

**Fix.** A lane stops at that record, and takes it in its turn.

**Test.** `TestLanesThatReadTogetherNoteTheirIgnoredEventsInOrder` in `internal/debug/pass`.
