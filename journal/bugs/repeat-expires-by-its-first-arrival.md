# A repeat is acknowledged, and expires by its first arrival

**Open.** **Found by** the fault simulation's repeats at the edge of retention. It was not tried on real processes.

**How it shows.** With a retention of 20 s, positions 11-20 are given again while the nodes still hold them. They are
acknowledged, and read as expired as little as 9 s later. The host may never have had the first acknowledgement.

**Cause** (read). The nodes only compare a repeat, and make sure of two copies. Those keep their time of arrival.

**Why it is open.** A fix was designed and not built: a mark in the run's claim, with `Expiry.Postpone`. That holds
back all of a run's due records, so a host that repeats steadily would keep a run for ever. A fix needs to postpone
from a position on, and marks that lapse.

**Test.** `TestOpenBugARepeatExpiresByItsFirstArrival`. Without `-renew-repeats` the simulation demands a whole
retention only of a repeat that was saved anew.
