# Alertmanager drops alerts past its limit, and the sweeper takes them for posted

Status: fixed

**Found by.** Reading Alertmanager 0.35.0. With `--alerts.per-alertname-limit`, `store.Set` refuses a new alert once so many of its name fire, and `mem.Put` logs that and returns no error. The answer is 200.

**How it would show.** All splits have one name. Lasting ones fill the limit, and a new cause pages nobody. The documented inhibit rule then silences `SplitpointNewSplit` too.

**Fix.** After each round of repeats the sweeper asks what fires. An alert that is absent twice in a row fires `SplitpointAlertsMissing`, whose name has a limit of its own. That costs one `GET` a round, and none while the sweeper has no alert.

**Rejected.** A rule on `alertmanager_alerts_limited_total`: it needs Alertmanager to be scraped, and by default has no label for the alert's name. A name for each cause: it would break every route.

**Test.** `TestAlertsThatAlertmanagerDropsPastItsLimitPage`. Version 0.35.0 itself was tried once, with a limit of 2: two splits fired nothing else in 100 s, and 75 s after a third the new alert stood in for it.
