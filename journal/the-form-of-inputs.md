# The form of an event's inputs

**Problem.** A record has sorted JSON. A Node reducer can also see the order of fields, fields that are `undefined`, and instances that are recorded as texts. A replay that lacks those gives another outcome, and blames a sound replica. Trying other orders can't cover a large object.

| Option | Result |
| --- | --- |
| Keep the order in the values | Not built. It changes every hash, and equal replicas with two orders would drift. |
| A new field of the record, filled by `record` for all languages | Not built. It needs a level and a column, costs every writer of history lines, and a line that is sent again across an upgrade would conflict. |
| Mark the event, so that its replay can only confirm | Not built. Nearly every JavaScript object is unsorted, and most actions of Redux Toolkit have an undefined field, so nobody would be convicted. |
| **Words in the event's build** | Chosen. The build is already stored, hashed and given to the reducer command. No state hash changes, and Go only has to part the mark from the name. |

A word goes by a hash of an object's names, and not by its place. So 1,000 cards take one word, most events of a room have the same build, and a word still fits when the debugger joins two records' keys.

The command can't tell a record's own values from others, so it doesn't trust a word. It applies an order to the fields as they come, which leaves the debugger's shuffles working, and it replays without the undefined fields too. All that a form must ensure is that a sound replica's record is reproduced.

**Cost.** An event of 220 bytes takes 7.8 to 8.0 µs in the package, where it took 4.1 to 4.6. That includes remembering each object's key. Its line is 46 bytes longer. These are three runs in turn, on a busy machine, with no `record`. A v0.6 debugger takes the words for a part of the build's name, so `expect --build` misses such events until it is upgraded.

**A wrong guess.** The command first moved fields in place, by deleting and defining them. One copy in the right order cut `compare` at 1,000 cards from 12.1 s to 9.3 s, in single runs.
