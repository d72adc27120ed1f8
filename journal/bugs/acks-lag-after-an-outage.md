# After an outage of all nodes, new records wait over 10 s behind the backlog

Status: open

**Found by:** a model tester who reproduced the project's known limits

**How it showed:** With the nodes at 70 to 80% of their core, a pause of 60 s put new records 14 to over 20 s behind.

**Cause:** An acknowledgement covers all earlier positions, so a new record waits for its log's backlog, and the nodes work that off only with what capacity they have to spare.

**Why it is open:** The script still shows it, at 20 s. Each of its 15,000 logs gets a new record at once, so the whole backlog of 4.2 million events would have to be saved in 10 s, by a core that is three quarters full at 70,000 a second. No attempt was made: it takes more capacity, or acknowledging records ahead of unsaved ones, which `saved` rules out. Queries are refused as `unflushed` meanwhile, and nothing is lost.

**Test:** `splitpoint bench load --cluster FILE --small --rooms 5000 --replicas 3 --rate 210000 --duration 3m` prints each second's longest acknowledgement, and gives the same load as the find's script, though this bug wasn't shown with it. As there, pin three nodes to one core, give them 70,000 events a second in 5,000 rooms of three replicas, pause all for 60 s, and time the next acknowledgements.

**It is no starvation.** In one later run the nodes used 96% of their core while they caught up, and the worst wait was 6.5 s.

**With short records** the script passes, at 6.9 s in one run. But its load now takes only 43% of the core, and the cause is unchanged. Where recorders [shed](../one-scheduler.md), some rooms are current sooner, and the last no sooner.

In a later run, on shared cores and with the load at 46%, the script showed it again, at 10.5 s, and at 13.5 s in another.
