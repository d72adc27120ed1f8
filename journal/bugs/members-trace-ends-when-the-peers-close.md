# A room agrees over a member's missing run once its peers close

**Status: open.** Found by a model tester, on real processes.

**How it shows.** A listed member goes on at a server that has reached no node, and misapplies an event there. The room is refused while its peer runs, and agrees as soon as that closes.

**Cause,** by reading. `listerOf` in `internal/debug/verdict` counts only running peers.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestAListedMembersMissingRunStaysInDoubtOnceItsPeersClose'`
