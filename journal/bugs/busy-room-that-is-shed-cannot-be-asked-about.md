# A busy room that was shed couldn't be asked about

**Found by** a model tester of overloads (O4).

**How it showed.** Past capacity, a room with 660 events a second on values of 2 KB was refused as `unflushed`, however often it was asked about. Over three questions it fell from 43 s behind to 87.

**Cause.** While anything was shed, all of a recorder's streams shared a window of 1 MB, also one that a question had promoted. And a promotion ended 2 s after the question's wait, so what one question had gained was lost before the next.

**Fix.** A log that is asked about gets runs of the full size, and room that the others can't take. It stays first for two minutes, if it is among the last 128 partitions that were asked about. With the larger window alone, one of three runs was still refused three times.

**Test.** `TestALogThatIsAskedAboutPassesTheOthers` and `TestTheLatestRoomsThatWereAskedAboutStayPromoted` in `internal/send/flow`. In the find's script, given longer to answer, the room went from 71 s behind to 2.5 during the first question. The second got `agree`, in 101 s on nodes with a few percent of a core.

**Cost.** That first question is still refused, if the backlog takes over its 10 s to save. A recorder may have twice as much under way.
