# From the alert to the fix, by the docs alone

A model that wrote none of `serve`, the alerts, the kept incidents or the Node package followed `docs/sharedb.md` and `docs/alerts.md`, before it read their code. It used three nodes as processes, and Debian's Alertmanager with a `group_wait` of 1 s. It read the pages with `curl`, and not in a browser.

## The walk

| Step | Result |
| --- | --- |
| Three healthy servers | `agree` |
| A node is killed, and `west` gets the bug | The alert came through Alertmanager in 2.5 s. |
| Its link, and its command as given | Both named `west` and `v:3`. |
| `north` restarts, and the case is fetched | It shows its evidence with no reducer. |
| `--check-fix` | Exit 1 for the bad build, and 0 for the good one |
| The node returns, and `west` gets the fix | The alert had resolved 15 s later, and the page said healed. |

No step needed anything that the docs lack.

## What else was tried

Twelve rooms had six kinds of split, a gap, and names with markup, quotes, newlines and leading dashes. A script followed every link, and asked for the JSON too.

| Trial | Result |
| --- | --- |
| Names | They stayed text in 143 answers, and all ten alerts' commands ran as given. |
| `--mask-values` | No planted content in 118 answers, nor in 84 after expiry. Every case was refused. |
| No token or a wrong one; a wrong `Host` | 401; 403 |
| Expiry | All 11 incidents stayed: with their cases under `--keep-cases`, and as facts without it. |
| `erase` with a node down | The three rooms were gone from the pages and the API, and the command ended once the node was back. |

It found four faults, which `launch/expired_test.go` covers:

- A fresh incident's link said `expired` when the room was refused for a gap or a silent recorder with no lead, and so hid what was missing. A kept incident takes such a refusal's place only once it is older than retention.
- An alert's command ignored the kept case. `bisect` and `serve` share that step.
- A log with no records left had 1970 as its last time.
- A wholly expired room was refused in words that named a key.

## Content in the marks

The key came from the sweeper's marks, which no node expires. By reading, they hold payloads and values too: in the exam, in a split's state, and in steps that wait. A query on a room with no records still replayed two events.

| Option | Outcome |
| --- | --- |
| Leave the key out of the refusal | Not built. The nodes would still hold it. |
| Expire each part of the pass's state with its records | The whole cure, and not built. It changes what the pass can decide, and needs a campaign. |
| Ask after each idle visit whether the room has expired | Not built. It costs every room a call, and a room that isn't listed gets no visit when it expires. |
| Go through the rooms with kept incidents hourly, and delete the marks of those that have ended and wholly expired | Chosen. It survives restarts, and marks may always be lost. Rooms in use [stay open](open-leads.md#incidents-and-privacy). |

Three rooms that came back after expiry, one healthy, one healed and one split, got the same outcomes with and without the deletion. One with an expired drift that had healed may be refused, as after any loss of its marks; that wasn't tried, and nor was `bench week`.

## Under load

300 rooms split while 20 healthy ones took about 2,800 records a second, with a retention of 60 s and `--keep-cases`. Each node was killed in turn, and the sweeper once. The model that made the fixes made both runs.

| | First run | Second run |
| --- | --- | --- |
| Alerts whose link named the right split, at three times | 300 | 300 |
| Refusals that named the key, two minutes in | 4 | 0 |
| After a node came back | Asked 15 s later. It still had the records, and all 300 splits were named rightly again. | Asked 75 s later, to see what the first couldn't: 300 refusals with no key. |
| The rooms are opened again, half with a new fault | The old split in all | The new split in 150, and `expired` in 150 |
| Healthy rooms | All agreed, with all 419,160 records | All agreed, with all 659,820 |
