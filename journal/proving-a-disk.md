# Proving a disk

Node a starts beside c, while b is down. Its volume may have gone back to a snapshot, and lack what it saved with b. May it vote?

## What failed

The first answer was "yes, if the machine's memory has the disk's wear, or c heard a stop". Both are guesses. A proxy closes a connection as a stop does. And each witness can miss a whole life that the other one allowed.

## One witness at a time

A witness proves something only if no life can acknowledge without its knowledge. Two witnesses that each suffice can't both have that property, unless every life needs both. So a disk has one:

- The machine's memory, as a rule.
- If the node is told to stop while a partner is down, it blanks that memory, and names on its disk the partners that are up. Most of them take the memory's place.

A life that has neither tells all its partners before it acknowledges. No message was added, and no connection's end means anything.

| Restart of a | Before | Now |
| --- | --- | --- |
| Its process, beside any one dead node | Ready | Ready |
| Its pod or machine, by SIGTERM, beside a node that has been dead for 2 s | Ready | Ready |
| The same, but killed, or the other node dies meanwhile | Ready | Waits |
| Stopped while b is down, and started while b is up and c is down | Ready | Waits |
| Its machine, while only nodes of its own zone are down | Waited, after a power cut | Ready |
| Below level 2: a and c both restart, while b is down | Ready | Waits |

Each new wait is the twin of a past with a loss. It ends when the missing node starts, or is removed as lost.

## What no program can tell

**An older program's life.** It writes nothing off its volume, and acknowledges once it has heard any one peer. Take two pasts below level 2. In the first, b dies, and a restarts. In the second, c is cut off at those moments; a runs the older program and saves with b; b dies, and a's volume goes back. Then a's disk, its memory, and all that c has heard are the same in both. Refusing both would stop every restart and upgrade beside a dead node, and `admin upgrade` needs that node. From level 2 no such program can open the folder.

**A memory that goes back too,** with the snapshot of a whole machine. That is the twin of a pause. So is, in a cluster of two with its peer down, a volume that has run on another machine and comes back rolled back: only that peer knows.

**A first folder.** A first start reads the folder that `init` wrote, an empty memory, and peers in the same state. So does a start on the same day after every first node has lost its disk and its machine. No fact can differ, since all that was ever written is gone or out of reach. Only a word from outside could, which is `admin begin`. Asking for it on the first day too would break the released steps for a new cluster.
