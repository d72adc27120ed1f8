# Where a rebuild may begin

## The problem

`rebuild` took its first state on trust, and users load what it prints. Six bugs had it begin after the damage.

## The options

| For a first state that no record leads to | Result |
| --- | --- |
| Refuse always | Not built. It refuses every room that is older than the retention, or than capture. |
| Refuse if another lineage has a wrong record of one of its events, or another state at its cut | It refused 40 of 5,318 rebuilds in generated rooms with nothing lost. |
| Before that, let a lineage with just those events stand in for the source | Chosen. It answers a changed load with no `from`, and a second rebuild after a mend. |
| Of two openings that differ at one cut, take the earlier | Not built. The earlier may be the spoilt one, and nothing would show that. Most of the remaining refusals are these. |

A restore whose `from` lies in lost records is still refused, even with a stand-in, since `bisect` names that range as missing.

## Wrong guesses

- That the lineages' guess at a source is harmless here, since any lineage with the same events gives the same state. It had made two sound openings copies of a later, spoilt load. A guess at another replica with another state now counts as no source.
- That a log which opens with a check has a hash to hold an inferred start against. Its running hash lacks the older keys, so the first check's is used.
- That a missing record which may have made a snapshot matters even with a stand-in. After one crash, no mended room could be rebuilt again.
- That a witness's record which can't be replayed says nothing. In one of 20,000 rooms it was a dropped event of a whole state whose snapshot had expired. Such a record now refuses too.

## Results

`TestMendingGivesTheSoundStateOrRefuses` with `-shops 20000 -first 2000001`, on rooms that no earlier run had seen, got no wrong result. Each room is asked with no bound and with `--since` at the bad deploy. A rebuilt state may keep a fault only if retention has taken what shows it.

| Answered | With nothing lost | With a loss, a seal or expiry |
| --- | --- | --- |
| `compare` | 22,061 of 22,252 | 14,602 of 17,764 |
| `rebuild` | 54,736 of 55,248 | 28,490 of 44,986 |

With nothing lost, `compare` refuses where no record gives a value that the reducer needs, as after a spoilt load that gives only its hash. `rebuild` refuses two openings that differ, and inferred starts that don't add up.

The fleet that first showed the bugs was run once more, with no sweepers: 1,100 Redux boards and 200 Go wallets on three pods each, 52,059 events, and a node, a Node pod and a Go pod killed. Of its 220 damaged rooms, all were right after the mending, where 82 of 219 had been. All 297 rebuilds exited 0, and 266 states were loaded. `compare` refused 903 boards for the killed pod's lost end, and each that was tried was rebuilt from a running replica.

Repeating a departing event starts up to eight copies of a reducer command. With Node and Redux Toolkit that made a damaged board's rebuild cost about 3 s of CPU, against 0.7 s.
