# Proving a disk

Node a starts beside c, while b is down. Its volume may have gone back to a snapshot, and lack what it saved with b. May it vote?

It does if its machine's memory has the disk's wear, or if c heard it stop and the disk hasn't gone on without c. Each of those witnesses can miss a whole life that the other one allowed.

## What failed: one witness at a time

A witness proves something only if no life can acknowledge without its knowledge. So a disk was given just one: the memory or, after a SIGTERM beside a dead peer, the peers that were up. A life with neither told all its peers before it acknowledged. Below level 2 the memory also needed a peer that had run throughout.

That ended the three known losses, and was undone within the hour. A model tester showed that it stopped a cluster with two sound nodes of three:

- after an orderly shutdown, if the wrong node failed to start;
- if one node died while another's pod was replaced;
- below level 2, if two nodes restarted together beside a dead one.

Those take one fault. The losses take four, and a restore that skips the manual's step.

## Two witnesses for an answer

What failed above was forbidding lives. This forbids none: a votes and acknowledges as before, and only says for which time and which peer it is unconfirmed. Readers already knew how to treat a time whose records may be lost, from restores of all nodes. The note is stored, or a second restart would confirm the first.

Three facts speak against a life that b alone knows: the memory, c's hearing the stop, and b's having been silent before it. These were the rules for how many it takes.

| Rule | The two rollbacks that were shown | Process restarts beside a dead node | New pod beside one | All stop, and one stays down |
| --- | --- | --- | --- | --- |
| Any one witness, as before | Agree | Answers | Answers | Answers |
| None will do | Refused | Refused | Refused | Refused |
| The memory and c | Refused | Answers | Refused | Refused |
| **Any two of the three** | **Refused** | **Answers** | **Answers** | **Refused** |

The first and last rows were run, and the others follow from them. "Refused" is only for what a lost run could change: a room that begins later, and a split from before, are answered.

The first form asked c to have heard the stop beside the memory too. A test on real processes then got a refusal, in a cluster that was under a second old. The memory covers that life, so c need only have been up since it: that is what rules out a life elsewhere.

Three more were dropped on paper:

- c's hearing b hang up too. A proxy that cuts c off closes that connection as well.
- A lease: a life with no memory waits some seconds before it acknowledges, so that a quick restart can hide none. That stops capture at each new pod beside a dead node, and confirms no slow restart.
- Letting a node with no witness vote under the same note, which would answer new rooms after a power cut. Its vote also decides maps, seals and expiry, which the note doesn't reach.

A rollback still passes if it misleads two of the facts: c is cut off or down, and a ran elsewhere or b returned for just that life. By the next section, no rule can refuse those and answer their twins.

## What no program can tell

In each row a's disk, its memory and all that c has heard are the same in both pasts. All else happened on b, or on the part of a's volume that was undone. So a program either votes in both or waits in both, unless it forbids the life in the middle, which is itself a restart beside one silent node.

| Must work | Loses records |
| --- | --- |
| c hears a stop, and b dies. a returns on a new pod. | c hears a stop, and is cut off. a runs again and saves with b. b dies, and a returns rolled back, on a new pod. |
| All stop, and b stays down. | c stops. a runs elsewhere, or as an older release, and saves with b. b dies, and a returns rolled back, to the memory that it had left. |
| b dies, and a's pod is killed. | A proxy closes c's connections as a's volume is copied. a saves with b. b dies, and a returns on that copy. |

**A first folder.** A first start reads the folder that `init` wrote, an empty memory, and peers in the same state. So does a start on the same day after every first node has lost its disk and its machine. No fact can differ, since all that was ever written is gone or out of reach. Only a word from outside could. Asking for `admin begin` on the first day too would break the released steps for a new cluster, so [its clients give that word](bugs/first-folders-begin-anew-within-a-day.md).
