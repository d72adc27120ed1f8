# Two dead nodes of five let alerts lapse

**Found by.** A model tester of the alerts.

**How it showed.** A restarted sweeper neither repeated nor sustained the alerts of the rooms that it couldn't read.

**Cause.** A new owner knew a room's alerts only once a visit had listed its splits. It sustained unknown alerts only while it lacked most of all nodes.

**Fix.** An inherited report is in doubt until its room's first visit, so what fires for that room is kept up.

**Test.** `TestANewSweeperKeepsUpTheAlertsOfRoomsThatItCannotRead`, seen to fail without the fix. The tester's script still exits 1, since it wants a repeat within 80 s. Run for 17 minutes, it showed all 17 leases renewed once 45 minutes were left.

**Cost.** Alertmanager is asked for its alerts every 30 s meanwhile.
