# A log that stays closed holds back its room's sweep

**Status: open.** Found by the model that fixed [a wider bug](one-deploy-swamps-the-sweeper-for-an-hour.md).

**How it shows.** One replica closes for good while the others go on. The sweeper holds the room's next 16,384 events. With 4 MB, as in the test, it fails the room after some 2,000.

**Cause,** by reading. A match needs all lanes, and only a life that was replaced is ended early.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/debug/verdict -run 'WithoutALogThatStaysClosed'`
