# A later `members` line couldn't drop a replica

**Found by** four model testers: of histories, on-call questions, verdicts and connectors.

**How it showed.** Two replicas listed `[a,b,c]`, and a second later `[a,b]`. The room went on counting `c`: as a `gap` if it had never started, and otherwise as `behind` or as not healed. The same lines within one round gave `[a,b]`.

**Cause.** Copies of a claim merged by uniting their lists, while the recorder sent only the newest list.

**Fix.** Claims of version 4 number the list (`Revised`), and the highest number stands. The number is the recorder's count of lists, so no clock is involved. A list from a dead recorder's spool is its last, and has the highest number.

**Test.** `TestALaterListOfMembersReplacesTheEarlier` in `internal/capture/folder`, and `TestTheLatestMembersAndSessionStand` in `internal/cluster/protocol`.

**Cost.** A new version of claims, of local folders and of the protocol. Lists that older releases stored stay united.
