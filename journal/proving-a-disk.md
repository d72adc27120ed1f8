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

## What no program can tell

In each row a's disk, its memory and all that c has heard are the same in both pasts. All else happened on b, or on the part of a's volume that was undone. So a program either votes in both or waits in both, unless it forbids the life in the middle, which is itself a restart beside one silent node.

| Must work | Loses records |
| --- | --- |
| c hears a stop, and b dies. a returns on a new pod. | c hears a stop, and is cut off. a runs again and saves with b. b dies, and a returns rolled back, on a new pod. |
| All stop, and b stays down. | c stops. a runs elsewhere, or as an older release, and saves with b. b dies, and a returns rolled back, to the memory that it had left. |
| b dies, and a's pod is killed. | A proxy closes c's connections as a's volume is copied. a saves with b. b dies, and a returns on that copy. |

**A first folder.** A first start reads the folder that `init` wrote, an empty memory, and peers in the same state. So does a start on the same day after every first node has lost its disk and its machine. No fact can differ, since all that was ever written is gone or out of reach. Only a word from outside could, which is `admin begin`. Asking for it on the first day too would break the released steps for a new cluster.
