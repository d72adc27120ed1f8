# `diff`, `state`, `cat` and `show` answered from partial data after a move to a paused server

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** With a bound past the move they exited 0 with the old log's data, and `show` said that the replica had not applied the event. `bisect` refused the same range.

**Cause.** Only the verdict called the [roll](agree-over-unheard-move.md).

**Fix.** A reader whose bound reaches past a log that has no writer calls it through `timeline.Room.Heard`. If a recorder is [paused or cut off](agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server.md), the log reads as silent. For `show`, where the log lacks the event, any absent recorder does that.

**Test.** `TestEveryReaderWaitsForARecorderThatIsCutOff` in `internal/capture/node`.

**Cost.** Those reads wait for the fleet to vouch once.
