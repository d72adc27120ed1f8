# Testers' scripts that are left out

Each demands what the product now refuses on purpose. The first four passed once with what they lack added.

| Script | What it lacks | Why |
| --- | --- | --- |
| D28 | `--give-up-zones` on its drain | No change ends saving in two zones unasked. |
| L26 | `admin begin` | Empty nodes from an older release's `init` can't tell a first start from a total loss. |
| F18, `page-command` | `SPLITPOINT_REDUCER` in its shell | An alert quotes no reducer's command, which may hold secrets. |
| C20 | A real wait of two minutes, in place of records that are dated back | Waits go by the nodes' clocks. |
| V24 | An opening restore | A healthy room that began from a stored state gives the same lines, so it is refused. |
| V18 | Leave for a second reading | It forbids `drift`, which now comes with the reading `unheard_run`. |
| D16 | A close in place of its seal | It wants `cat` to exit 0 across a seal, which makes a gap. It passed with a close, and `TestASeekCountsOnlyOnWhatANodeHasSearched` has its case. |
| W39 | `--broken-cmd` | A fix now counts only against a fault that was reproduced. `TestTheFixOfTheFirstIncidentIsNotHeldToALaterDrift` has its case. |
| A16 | Leave for an alert with no `room` | Its mock can't say when it started, so a cut-off sweeper posts `SplitpointAlertsMissing`. It passed with that alert left out, and `TestACutOffSweeperLeavesResolvedWhatAnotherHasResolved` has its case. |

Five more end before their check, and so show nothing.

| Script | Why |
| --- | --- |
| Z4 | Its server now warns of [a gap](bugs/redux-null-member-beside-a-date-leaves-a-gap.md), and it reads that warning as JSON. |
| Z8 | It first wants `agree` with every server stopped, and then [nobody can read the registry](bugs/unread-registry-is-taken-for-empty.md). |
| Z9 | It wants a seal to succeed that [can't read the server's rows](bugs/rows-deleted-after-a-seal-let-a-held-room-agree.md). |
| A32 | It turns bundles on, and those are gone. |
| A34 | Its logs have no opening restore, so its skip is refused as `earlier`. It passed with those added. |
