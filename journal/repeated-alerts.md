# Repeating alerts to Alertmanager

**The problem.** Each alert was posted once. Alertmanager keeps alerts only in memory, and its instances don't pass them on. Restarted within `group_wait`, version 0.35.0 had sent 0 notifications after 90 s, against 2 with no restart. The example rules advised dropping the one rule that would have covered that.

[Its API](https://prometheus.io/docs/alerting/latest/alerts_api) asks clients to send firing alerts again at intervals, and resolved ones for up to five minutes.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| When is a post done? | When any instance has taken it. Repeats bring it to the others. | When all have: one dead instance would add its 10 s timeout to every wave, and keep the queue's alarm on. |
| Who repeats? | One loop for each URL, every 30 s, from memory | The queue of posts: it reads each room's ledger first, so an outage of the nodes would stop the repeats. |
| What is repeated? | The finding as it was posted, kept in the room's ledger | The listed finding: later records can turn `disputed` into `misapplied`, and other labels are a second page. |
| When does it end? | An hour after an instance first took it | An hour after it was found: after a longer outage it would arrive resolved, and page nobody. |
| Several URLs for other forms? | A wrong call | They have no repeats, so each URL would need its own column in the ledger. |

The ledger's entries are maps, so the previous release reads past the new field and the format's number stays. If that release writes the ledger, the alert's repeats end.

**Measured.** With Alertmanager 0.25.0 killed within `group_wait`, the sweeper restarted, and a first URL that never answers, the page came by the first repeat: `TestAPageOutlivesRestartsOfAlertmanagerAndOfTheSweeper` takes 34 s. `repeat_test.go` in `internal/debug/sweep` has the other cases, on a fake clock.

**What is left.** A new sweeper reads a room's ledger only if the room lists a split. If all of them are withdrawn or expire within the hour, and then the sweeper and Alertmanager both restart, that alert is not sent again. To read every room's ledger at each takeover would double its reads.
