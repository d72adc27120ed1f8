# `bisect --hash` called a true hash a wrong call after a move to a paused server

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** It exited 2, with "nowhere in a history that is whole", while plain `bisect` refused the room.

**Cause.** The search took a closed log as final, and never called the [roll](agree-over-unheard-move.md).

**Fix.** Before it gives up it calls the roll, through `timeline.Room.Heard`, and searches again if a log has changed. If a recorder is absent, the hash may lie past a closed log's end, and the answer is a refusal.

**Test.** `TestEveryReaderWaitsForARecorderThatIsCutOff` in `internal/capture/node`.

**Cost.** While a recorder is absent, a mistyped hash in a room with a closed log exits 3 and not 2.
