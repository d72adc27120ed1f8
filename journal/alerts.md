# From a bad deploy to one alert

A team that tried the sweeper on call met four things. A bad deploy was 2,123 rows. The webhook's body fitted no receiver, and 190 of 6,000 posts had gone after 20 s. Eight rooms in which the reducer hung stopped every alert, with `/healthz` at ok. And a crashing reducer put payloads in the log.
Figures are from a shared 32-core VM at a load average of about 20.

## A reducer that hangs

The service already let a stuck visit give up its worker. The stall lay below it: a command has eight copies, a hung request held one for the whole timeout, and the room was tried again at once. So eight rooms held all eight for good.

| Option | |
| --- | --- |
| A shorter timeout | Eight rooms still take turns at holding every copy. |
| A pool for each room | 60,000 pools. |
| Retry failing rooms in a lane of four | Kept. It ends the lasting stall, but not the first: 100 new hangs at 20 s and eight copies are four minutes. |
| A slow request gives up its slot, with no limit | A copy of Node for each hung room. |
| **... up to 24, and one more cuts off the oldest** | Kept. Hangs pass at eight a second, whatever the timeout, and none is cut off before four seconds. |

Only the sweeper turns this on. In a query all requests serve one answer, so cutting one off gains nothing.

A reducer in Go can't be interrupted. I meant to wrap it, and run each call on a goroutine of its own with a deadline. That would add a handoff to a call of about a microsecond, and a wrapper hides the optional interfaces that the examiner looks for. So the visit is left behind instead.
The old limit of 256 such visits was a stall of its own, at 800 rooms. But there must be some limit, since on an overloaded machine every visit is slow, and more of them make it worse. Now 512 may be slow at once, and after 30 s a visit counts as hung and leaves that count. In the test, 1,500 rooms hang and the next split is posted within 3 s.

**A failing reducer hid the split.** At first such a room was only listed as failing. But a wrong reducer in JavaScript throws more often than it answers, and the event that breaks a reducer is a likely culprit. So a failed visit is repeated with a reducer that rejects everything, and its marks are dropped. It can't go on from one visit to the next, and sees four seconds' worth past the real marks.

**A reducer that is nearly always wrong.** Junk and rejections passed their tests. A reducer that does nothing listed none of a room's five splits, on a real cluster. It is right wherever a write loses, so it blames one replica for each such race, and those filled the room's 64 places before being dropped as unwitnessed. They are now dropped first.

**Health.** One hung room now fails `/healthz`. The old threshold kept a liveness probe from restarting the sweeper over one room, at the price of saying ok. The endpoint means "needs an operator", and the docs say not to restart on it.

## Payloads in the log

Standard error was one of seven ways: a bad answer, a second line, a late line, a rejection's text, and a Go reducer's error or panic were all quoted too. Redacting where the log is written would protect only the log lines that exist today. So the error's own text is safe, and carries the rest as a cause that only a command's last line prints. A new log line, a report on a node or a `%v` can't leak it.

## Posting once

A room's ledger, in a mark, has an entry for each incident. An incident is known by its event, or a drift by its position, and not by its kind or replica: a third replica's records can turn `disputed` into `misapplied`, which is no news. Entries stay when they are no longer listed, since a sweep from lost marks finds them again one by one.

Marks have no compare-and-swap, so two owners can't be excluded outright. Three rules narrow it to a sweeper that dies or is cut off during a post:

- The ledger is read again just before each post.
- A sweeper that gains rooms while another is alive waits 3 s, and 13 s for a split that the other found.
- One that is stopped ends its posts before it leaves the roster.

A claim written before each post would cost another write, need a timeout of the same length, and still race.

## Groups

Grouping by server too would make a deploy to 400 servers 400 groups. So servers are counted inside a group.
A payload's shape must tell `add` from `move`, which takes a value, and must not tell two ids apart. It keeps one word, from a field with a name such as `op` or `type`. The examiner works it out, since at first it passed on only payloads under a kilobyte, which made two groups of one bug. Because that word is a value, no built-in webhook body has it.

For Alertmanager I first planned one alert for a group, with its count. But an alert is its labels: two sweepers would overwrite each other's counts, and later splits would notify nobody. With an alert for each split and a `group` label, Alertmanager counts across posts and sweepers, and drops repeats.

A template over raw text breaks on the first room with a quote in its name, unless its author remembers to escape. Ours is JSON whose strings are templates, so it can't. The price is that it gives no numbers, and no body but JSON.

| | Before | Now |
| --- | --- | --- |
| 6,000 splits, a receiver that takes 100 ms, posted after 20 s (fake clock) | 190, as reported | All; as groups, in at most four posts |
| `splits` with 10,000; with 140,000 | | 0.17 s; 2.1 s |
| 140,000 splits, and the node restarted | Never listed again, and "no sweeper is at work" | All listed again within 5 s |

A check-in was one message, and nodes take no list of over 131,072 items. It now goes in pages of a megabyte, and so does the survey, which would have met the limit on a message next.

## The rule that paged for old splits

It took a counter that had no sample ten minutes earlier for a new sweeper's, and a failed scrape looks the same. A counter can't tell those apart. The sweeper now exports when its newest split was first found, which comes from the ledger and so outlives it.

## Handovers went

Sweepers used to leave unsaved progress in the nodes' memory for their heirs. The examiner now has one path, and marks are its only saved state, so a takeover repeats what was unsaved.
