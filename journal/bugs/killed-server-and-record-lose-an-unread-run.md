# A Node server that is killed with its `record` loses an unread run

**Status: open.** Found by the model that fixed [a wider bug](crashed-node-server-loses-a-reload-and-the-room-agrees.md).

**How it shows.** A server loads a closed room, and is killed together with `record`, which has yet to read that. The room is refused at first, and agrees once a server has run on the same spool.

**Cause,** by reading. The run's opening was only in the pipe, so the spool has no trace of it.

**To see it:** in `integrations/node`, `npx tsc && SPLITPOINT_OPEN_BUGS=1 node --test --test-name-pattern="is unread" build/test/killed.test.js`
