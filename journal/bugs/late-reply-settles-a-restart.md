# A reply that came too late settled a restart

**Found by** a model tester of the long day's changes, by reading. It wasn't shown with real processes.

**How it showed.** A node restarts with too few witnesses, and hasn't heard a peer. If that peer's reply to a reader came just after the poll had ended, or in a poll under an earlier map, the reader took the peer to have answered, though its holdings weren't in the view. After a rollback that could give a false `agree`.

**Cause.** `noteRestarts` went by all replies that had come, and not by the view's answers. It also looked only at the room's candidates, though during a move any node may hold the other copy.

**Fix.** It goes by the view's answers, and by the same holders as the poll's grade. That refuses a little more during a move, beside an unconfirmed restart and an absent node.

**Test.** `TestOnlyAnAnswerInTheViewSettlesARestart` in `internal/cluster/client`. The wider set of holders has no test of its own.
