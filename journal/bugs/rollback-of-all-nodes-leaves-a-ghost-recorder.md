# A session that its recorder had given up stayed on the roll

Status: fixed

**Found by** a model tester of the fixes to nodes and logs.

**How it showed.** All nodes were rolled back under 12 live recorders, which later closed. Every closed room was refused, for a recorder that didn't exist.

**Cause.** A recorder begins a new session for each node that it finds rolled back, and named only the last that it had replaced.

**Fix.** A vouch names the earlier ones too.

**Test.** `TestAVouchNamesEverySessionThatItsRecorderHasGivenUp` in `internal/send/uplink`, and `TestARecorderAnswersForAllItsEarlierSessions` in `internal/capture/node`.

**Cost.** 17 bytes in a vouch for each, up to 64.
