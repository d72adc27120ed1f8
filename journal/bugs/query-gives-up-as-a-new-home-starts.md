# A query gave up just as its room's new home started

**Found by** CI: `TestAQueryWaitsForANewHomeThatIsAboutToStart` failed, and then 3 times in 400.

**How it showed.** With one home dead, a query that had waited a second for the new one was refused as `unavailable`, 150 ms after that started.

**Cause.** Each poll decided anew whether to go on waiting. The last lacked the new node's answer, and had the others' word that the map had settled.

**Fix.** Once a poll has shown that nodes are catching up, the query waits out its three seconds.

**Test.** That one, unchanged. It shows the fault only now and then.

**Cost.** Such a refusal can come up to three seconds later.
