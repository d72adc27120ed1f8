# Each opening and close costs the nodes by all the log's earlier runs

**Open.** Found by a model tester of stalls. 600 logs that are each loaded twice a second overload nodes of two cores after 60 to 100 loads.

**Cause.** Five things go through all of a room's runs when one claim changes: the save of the room, the review of rivals, repair's comparison, the search for silent logs, and an opening by a recorder that doesn't know the log's last run. No one of them is more than a quarter of a node's time.

**What was tried.** Remembering which runs are closed, sizing the save's buffer, putting repair's comparison behind the gate for background work, and counting claims in that gate's pressure. Together they moved the overload from about 70 loads to 100, and left the growth. That is tuning, so it was taken out again.

**What a fix takes.** Closed runs folded into a summary that the index, repair's messages and the resolving of a log all understand. That is a new format at the heart of what keeps records, for a load of 1,200 openings a second, where 60,000 rooms loaded 15 times a day make ten.

**Test.** The tester's script, as an expected failure.
