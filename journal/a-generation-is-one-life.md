# A generation is one life of the database

## The problem

A registry must begin a new generation whenever it may have lost a row. Three guesses at that were built in turn: the timeline, an unlogged table, and each recorder's memory of where it had met a generation. Testers got a false `agree` past each, with [a dump](bugs/restored-dump-keeps-the-generation.md), [an old standby](bugs/failover-to-a-still-logged-standby-keeps-the-generation.md) and [a cold copy](bugs/registry-on-files-that-are-put-back-keeps-its-generation.md). All asked the database whether it had lost something, and a copy has all that the original had.

## The rule

No copy takes over without a start of a server. So a generation's name has that start's time, beside the table's numbers. The nodes already keep [an entry for each generation](a-registry-on-the-roll.md), which is silent until it is read or sealed.

The burden of proof has so changed sides. A life may say which earlier ones it **continues**, and the nodes then take its readings for theirs. Each life writes its name to an unlogged table, and continues those that it finds there, from the same installation and by their own transactions. That proves a clean shutdown on these files. A cold copy truly continues the life that it ended, and lacks the later one, whose entry stays silent.

v0.6's name for the table is always continued, and its row is never touched. So its recorders go on as in their release, and none can answer for a newer one's rows.

A continued entry is read for while a recorder on the roll names it, and is then excused. Otherwise each question would read the registry once for each restart.

## Options

These were weighed, and only the last was built.

| Option | Why not |
| --- | --- |
| The nodes keep the highest place in the database's log that they have read | A failover loses the last second, which they haven't read, and other traffic carries a restored copy past any place. |
| One name, which a recorder renews when the nodes' last life is missing from the table | It takes the registry from running recorders of v0.6, and needs a right that they don't have. |
| Each life is a generation, and none is continued | It leaves no twin, but each restart refuses rooms until someone seals. |
| A running recorder keeps its promise through a clean restart | Its rows would count in a life that no node may know. |
| **Each life is a generation, which says what it continues** | |

## What it costs

- A clean restart now has each recorder begin a new session, and warn. Until it has reached the nodes its loads wait for them, so they fail if the database restarts while it is cut off.
- A role that may not use the third table needs a seal after each restart.
- A crash of one backend no longer begins a generation, since the server lives on and has lost no commit.
- Each call no longer reads the control file. Each recorder makes one more statement for each life, and [for each reading of all rows](bugs/clean-restart-after-a-backends-crash-needs-a-seal.md).

A machine that is resumed from a snapshot of its memory has no new start, and isn't noticed.
