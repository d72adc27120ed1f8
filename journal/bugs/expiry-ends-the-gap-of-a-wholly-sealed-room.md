# Expiry ended the gap of a room that was sealed whole

**Found by** a model tester of the fixes, [one of which](expired-seal-refuses-the-next-session.md) caused it.

**How it showed.** A quiet room lies on one server, which loses a split and is sealed. The room is loaded again. Once its old records expired it agreed, though the split was well within the retention.

**Cause.** A seal counted only while some older record was retained.

**Fix.** It also counts while it is younger than the retention, and so does a restore of all nodes. An export doesn't keep the retention, so it leaves out the seals that are older.

**Test.** `TestASealsGapOutlastsTheRecordsBeforeIt`, seen to fail without the fix, and the tester's script.
