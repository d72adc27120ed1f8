# Naming an incident

An alert is about one split, and `bisect` answered only about a room's earliest. With two faults in a room, the second alert's command named the first. A link needs the same thing as the command: a name for the split that stays true.

## How to ask for it

| Option | Outcome |
| --- | --- |
| `--since` just before the split | Not built. A bound is a cut, so a concurrent fault on another replica stays in the range, and may still be the one that is named. |
| Only the two replicas that differ | Not built. One replica can go wrong twice. |
| The two state hashes at the split | Not built. A page leads with the earliest split that lasts, and its range ends at the hashes, so it could never show a healing. |
| `--incident`, which makes that split the `culprit` | Not built. Every reader of `culprit` relies on its being the earliest. |
| `--incident`, which adds it as `incident` | Chosen. The verdict is the same with and without the flag. The split passes the same premises, checker and trial, and is otherwise left out, which the text says. |

A refusal gives the incident as its lead in two cases: a whole range proves it, or two records from the same inputs show it. Any other may rest on the very guess for which the room is refused. So the sweeper can list a split that `--incident` won't name.

## The name

Later records can restate a split's kind and whom it blames, and a late tail can move a drift's position. A digest of the whole finding would break its links each time. So the name is the event, or a drift's position, which a person can also type. A tag, made from the blamed replica and the record's time, only chooses among several that fit. In 72 scripted rooms with two faults each, half of them on the same keys, each listed split was found by its name. Two repeats of one event on one replica in the same nanosecond share a name.

In the campaign's generated rooms, 3,076 listed splits were asked for by name. Of those 3,029 came back as `incident`, 44 as a refusal's lead, and 4 not at all, in rooms with gaps. The judge of real states found none of them false, and no outcome or culprit changed. In 28 the query gave the split another time or replica than the sweeper had, so a name that demanded its tag would have missed them.

## When an alert ends

It used to fire for an hour, whatever became of the split. Now each repeat gives it a lease of an hour, and a healing sets its end.

- A short lease, as Prometheus gives, would report every split as resolved whenever the sweepers were down for minutes.
- Most splits heal by a later write, many before they are posted. An alert that arrives resolved pages nobody, so those fire for ten minutes: twice Alertmanager's default `group_interval`.
- A split that leaves the list hasn't healed for that: its records may have expired. Its alert goes on while anything in the room differs.
