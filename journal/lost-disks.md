# Lost disks and changed maps

Random faults lost nothing in 1,755 tries, and yet three scripted ones did. Each needs a second event inside the recovery from a first.
The tests are in `internal/capture/node/loss_test.go`. They use real nodes, a real recorder and the reader, and each of these scripts fails on the released code.

| Script | What the reader got |
| --- | --- |
| X and Y acknowledge 11-20; Y is drained and paused; X is wiped | `1-10`, as a whole log |
| Two spares acknowledge; one is wiped, compares itself with the other, and then becomes a home | The same. Nobody had reported this one: it came from reading the code with the first in mind. |
| A node is drained and seen empty, and then acknowledges as a spare | Saved, with one copy on the nodes that stay |
| X acknowledges, is wiped and catches up; only then does Y acknowledge | Saved on one disk, and `1-10 live` once Y is down |
| Retention is raised while a node is cut off; the others are wiped in turn | `expired 1-40` |

## Whom a wiped node must hear

It waited for the room's candidates under the current map. But the other copy of what it acknowledged is where an *earlier* map put it.
The node could work out those candidates if it kept the maps, and those are just what it has lost. So it waits for every node.
On a large cluster that costs less than it seems: while a peer is down the wiped node counts as down too, and a room refuses only if both are its candidates, as before.

The second script showed the kind. "I have copied from Y" was a flag, though what a round copies depends on the map.
Now each step of a catch-up is stamped with its **term**, the map's version and whether the node has been reborn, and only stamps of the current term count.

A third way to the same hole: a peer's word counted toward "settled" unless it said that it was behind, and a new machine doesn't know that until a witness has answered. Now it counts only once the peer is ready.
That made a new cluster take a second round to settle, which a test noticed. A quicker retry didn't help, and was the wrong idea: nothing precedes the first map, so under it every node is settled.

## Leaving empty

The first fix for the third script was that a draining node is no candidate. The simulation refuted it within 1,000 schedules, twice over:

- With one of three draining and one other faulty, nothing could be saved (seeds 20847 and 21452).
- With two candidates, "all but one of the others" is nobody. A new machine called itself ready without having met a witness, and a saved record read as a gap (seed 100000053). A cluster of two had always had that hole.

So a drained node stays a spare, and only removal has a step, `leaving`, in which it takes nothing and is seen empty once more. And no node is ready before it has heard a peer, except one of two that has kept its disk.

## An acknowledgement that outlives its disk

The guess was that repair would hide this, since X fetches the record from Y within a round. It does, unless Y fails in that round; and meanwhile "saved" was false.

| Option | Why not, or why |
| --- | --- |
| The recorder drops X's answer when X's connection breaks | It may be cut off from X, and learn nothing. |
| Answers expire after T, and a wiped node waits T before it copies | It rests on clocks, and in an overload no two answers come within T. |
| Y names the random life of X that it saw last | The recorder can't tell which of two lives is the later. While X and Y are cut off from each other their answers never match. |
| The generation that witnesses already keep | It grows at every restart, possibly unseen by any peer, so a wiped node could choose a number that it has used. |
| **An incarnation that grows only at a loss, and is used only once all peers know it** | Any one surviving peer then gives a number that is high enough. |

These were weighed on paper. The incarnation is the generation's high 32 bits, so no stored format changed, and witnesses store it as they did.
X tells Y before it copies from Y, and Y reads its table after its fsync. So either X copies the record, or Y's answer voids X's.
A cluster that has never lost a disk sends no extra byte with a pack's answer. Claims are counted in the same way.

Y may forget too, by its own wipe. So a witness's reply carries its whole table, and a node that has started acknowledges nothing until it has had one.
It was tempting to refuse X's refill until Y had the number on disk. But a peer whose disk takes no writes is just the one whose copies are wanted soonest.

## Expiry by an old map

The first idea was to stop floors from spreading: adopt a peer's floor only if no other home holds records below it.
That saves the records in this script, but the node that was cut off has still deleted its copy, can't take it back below its own floor, and `status` says whole with two copies.

So the deletion is prevented instead. A node counts ages only up to the moment when it last asked a majority and still had their map, and `admin` reports a change done only once a majority has it.
Whatever a node expires was therefore past retention before any raise returned, and its floor is a fact that others may adopt.
The cost: with most of the nodes down, nothing expires.

After that, 3,000 plain schedules passed, and in 2,200 aimed ones no record was lost, hidden or late. The nine of those that failed were all a sweeper's false `drift` after a log had changed hands.
