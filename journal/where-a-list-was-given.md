# Where a list of members was given

**The problem.** A claim held only a run's last list, with no place or time. Readers guessed which of two lists was the later, and five fixes in a row traded a false `agree` for a needless refusal. Three bugs were left: [stale lists](bugs/lists-that-are-all-stale-drop-two-members.md), [a closed room that had shrunk](bugs/closed-room-that-had-shrunk-is-refused.md) and [a hidden duplicate](bugs/resync-under-a-new-name-hides-a-duplicate.md).

## Options

These were compared by reasoning. Only the last was built.

| Store | Why not, or what it gives |
| --- | --- |
| Nothing, and refuse | A closed room that had shrunk loses its `agree` as well as its split. The duplicate stays hidden. |
| The last list's position | It was the first plan. But a list may have dropped b long before a repeat, and be replaced after it for another reason. That would name a duplicate that all applied alike. |
| Every list | A claim is sent whole in every poll, and would grow with the room's churn. |
| A record in the log | A `members` line takes no position, and old readers couldn't decode a new kind. |
| A new field of the claim | It is a CBOR array, so each reply to an older client would need rewriting. |
| **For each name, where and when it was last dropped,** and when the last list came | About 36 bytes each, and nothing for a run that never changes its list. |

They lie among the claim's empty jumps, as seals and renewals do, which older readers ignore. A run keeps the latest 128. Each is true by itself, so one that is lost or forgotten only takes a reader back to not knowing. The spool's label has them too. What a log drops by opening a new run needs no storing.

## What each part gains

| Part | Gain |
| --- | --- |
| `agree` asks who has left as a split does | Ends the false `agree` where one list is its run's first. It is still there if every list has replaced another. |
| The time of the last list, and of each drop | Ends that too, and wins back the closed room's split and `agree`. |
| The position of each drop | Names the duplicate. |

It deletes the guess that a run's second list is a late one, and the rewriting of lists in exports.

## What it costs

Runs of older recorders, and those below level 3, don't say. If a replica leaves while it still lists one that has been gone for over 10 s, their room is `unflushed` until a new replica is listed or one reopens. Before, it was answered while it ran, and sometimes wrongly.
