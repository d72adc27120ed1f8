# Leads on nodes, and what became of them

"Ran" means a script on real processes, or a test, on the code of that day. "Read" means that nothing was run.

| Lead | Outcome |
| --- | --- |
| A rolled-back volume hides a record | Narrowed. Two bugs stay open, as [twins](proving-a-disk.md#what-no-program-can-tell). Ran. |
| A restore of all loses runs with no gap, also beside a paused recorder | Fixed. Ran their scripts. |
| A short rollback escapes a live recorder | Fixed. Ran its script. |
| A first folder answers from an empty disk | Fixed after the first day. [Open](bugs/first-folders-begin-anew-within-a-day.md) within it, with no fix. Ran. |
| Where retention begins depends on who answers | A limit: each answer is true of its range. Read. |
| A later copy expires with the first | [Fixed](bugs/returning-node-expires-fresh-records.md). Ran. |
| One node, and `--local`, keep one copy | As promised. Read. |
| `remove --lost` beside an emptied node drops records unseen | [Fixed](bugs/giving-up-two-nodes-leaves-no-gap.md). Ran with two removed nodes, and read for an emptied one. |
| An earlier release's own folder passes for foreign | Fixed. Ran its script. A foreign one beside empty peers wasn't tried. |
| An unsynced copy of a folder; no writes after EIO | As promised. Read. |
| Late third copies, memory past capacity, claims that stay, a larger store | Not tried: they are of speed and size. |
| A hung disk lists closed logs as silent | [Fixed](bugs/hung-disk-lists-closed-logs-as-silent.md) by others. Not run. |
| A frozen reader is refused | Fixed for `bisect`. Ran its script. |
| A vanished tail is named in part; full copy-on-write disks | Not tried. |
| A zone's last node is removed, or two copies are kept | [Fixed](bugs/two-copies-in-three-zones-cannot-do-without-a-zone.md). Ran, also through an upgrade with a recorder of eaa506e6. |
| An old recorder saves in one zone | Fixed. Ran its script. |
| Recorders older than cfadaba | Not tried: no upgrade from them is promised. |
| `chain` in the middle of an upgrade | Not reproduced by a tester in 1,023 verdicts. Not run again. |
| An added node that hasn't started counts as down; changes and refills wait beside a dead node; healing takes one at a time | Limits that cost time or a refusal. Read. |
| Removing a dead disk; a fourth node frees no space | Fixed. Ran their scripts. |
| `status` tells of a takeover too soon | Fixed. Ran its script. |
| A restored `admin.json` forgets later changes | No fix: no copy of them is left. Nothing expires before `admin confirm`. Read. |
| A tenant names another's recorder | [Fixed](bugs/tenant-excuses-anothers-recorder.md) on the nodes that have heard that one. Ran a test. |
| A drained node is off | Ran. It held up no drain. [Quorums](bugs/drained-node-and-one-failure-stop-expiry.md) and [removals](bugs/removing-a-dead-node-beside-a-drained-one-stops-everything.md) are fixed, and `SplitpointNodeMissing` leaves it out. `status --wait` and a refill still wait until `remove --lost`, after which the refill ended at once. |
| `admin drain` takes over a minute | Ran. Two drains beside cut-off recorders took 11 s each. The third didn't end in 75 s: two active nodes were left, and a recorder that reached only one of them needed the drained node for its second copy. That wait is right. |
| An unreadable block file with no disk fault | Not reproduced in 28 kills under load and two drains, with 108 MB. |
| Four nodes, one absent and one dead, can't be changed | [Fixed](bugs/drained-node-and-one-failure-stop-expiry.md). Ran with a drained one. |
| An emptied node answers a seek or a roll call, or votes on a map; spares acknowledge an expired tail; `verify` passes an empty node | Fixed. Ran their scripts. |
| A killed `admin issue` | [Fixed](bugs/killed-issue-leaves-an-unlisted-credential.md). Ran a test. |
| `admin erase` waits beside a dead zone | As promised: it returns once every disk is clear. Read. |
| A removal's lapse has no beginning; a repeated `--nothing-lost` | [Fixed](bugs/repeated-nothing-lost-clears-an-earlier-loss.md). Ran tests, and a tester's script. |
| A restart across a removal notes no loss | [Fixed](bugs/loss-beside-a-removal-leaves-no-gap.md). Ran tests. |
| An interrupted removal stops healing | [Fixed](bugs/interrupted-removal-stops-healing.md). Ran its script. |
| A refill waits for a drained node | [Open](bugs/drained-node-that-is-off-holds-up-a-refill.md). Ran. |
| A quorum of the map before a second drain expires by its retention | [Fixed](bugs/longer-retention-misses-an-earlier-maps-quorum.md). Ran a test. |
| A dropped erasure's count | [Fixed](bugs/dropped-erasure-counts-for-the-next.md). Ran a test. |
| Read errors meet a repeat, a hand-off or a recovery | All three were real, and are [fixed](faults-that-meet.md#in-todays-code). Ran tests. |
