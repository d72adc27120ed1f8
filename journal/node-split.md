# Splitting the node

## The knock

`knock.go` put a recorder that speaks another protocol on the roll, by its address. cfadaba and all later programs speak
`splitpoint/3` and differ by levels, so it served only older ones. It went, with `wire.Server.OnOtherProtocol`, its four
tests and one case of a fifth.

- A recorder older than cfadaba is now a server that has never reached a node: `bisect` may agree over what waits in its
  spool. Stop such recorders before upgrading the nodes, or upgrade to cfadaba first.
- The roll's file is as it was. An address that cfadaba has put there is an ordinary absent recorder, which
  `seal --silent-for` excuses, and a successor doesn't.
- `RollReply.OtherVersion` stays, and readers obey a node of cfadaba that sets it.
- A restarted node held back its roll calls for 1.5 s, in case of a knock. That wait went too.
