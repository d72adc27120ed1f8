# Bugs

`go run ./tools/bugindex` prints this index.

## Open

- [If every copy of a short record is lost, later ones go with it (open)](a-lost-short-record-takes-later-ones.md)
- [After an outage of all nodes, new records wait over 10 s behind the backlog](acks-lag-after-an-outage.md)
- [`bisect` agreed after a replica had moved to a server that was cut off](agree-over-unheard-move.md)
- [A room that has not been swept takes a full scan](an-unswept-room-takes-a-full-scan.md)
- [Past its capacity, capture falls further and further behind](capture-falls-behind-past-its-capacity.md)
- [A clock's step refuses a parent that follows a rollback](clock-step-refuses-a-parent-that-follows-a-rollback.md)
- [A faulty replica closed its log and expired, and the room then agreed](closed-faulty-replica-expires-into-agree.md)
- [A cluster that begins anew deceives a client that never met it (open)](cluster-that-begins-anew-deceives-a-new-client.md)
- [`compare` can pass an event with two outcomes by luck](compare-passes-an-unsampled-event-by-luck.md)
- [A decimal lost its scale, and its replica was blamed (open)](decimal-loses-its-scale-and-is-blamed.md)
- [A shared Yjs client id is called a drift if the clashing text is deleted (open in part)](deleted-clash-of-a-client-id-is-called-a-drift.md)
- [`diff` shows a difference that rounding made in a derived field (open)](diff-shows-rounding-in-a-derived-field.md)
- [A dispute behind a dispute is only suspected (open)](dispute-behind-a-dispute-is-only-suspected.md)
- [A snapshot that is ahead of its source takes a healed drift off the list (open)](early-snapshot-takes-a-healed-drift-off-the-list.md)
- [Expired records that went with no floor are refused as `chain` (open)](expired-records-with-no-floor-read-as-chain.md)
- [Expired rooms stay in the index (open)](expired-rooms-stay-in-the-index.md)
- [A fetched `Date` was replayed as text (open in part)](fetched-date-is-replayed-as-text.md)
- [A fix that reads a Buffer's byte is reproduced (open)](fix-that-reads-a-buffers-byte-is-reproduced.md)
- [A full spool fails every registered load (open)](full-spool-fails-every-registered-load.md)
- [A gap after `--until` may hide a rollback into the range](gap-after-until-may-hide-a-rollback.md)
- [A handover with no list of members is refused](handover-with-no-list-is-refused.md)
- [A hanging reducer delays the stream's other rooms (open)](hanging-reducer-delays-the-streams-other-rooms.md)
- [Hashes past an expired fork aren't the replica's (open)](hashes-past-an-expired-fork-are-not-the-replicas.md)
- [Asking for the class of a library's date blames a sound replica (open)](instanceof-a-library-date-blames-a-sound-replica.md)
- [A joiner passes for the move of a lender that restarts (open)](joiner-passes-for-a-restarted-lenders-move.md)
- [A killed `record` cost its rooms the registry (open in part)](killed-record-costs-its-rooms-the-registry.md)
- [A `record` that was killed over an unread pipe was excused by its successor](killed-record-is-excused-over-its-unread-pipe.md)
- [Equal rows cost a Node room its verdict, if its reducer changes a library's clone (open)](lodash-clone-of-equal-rows-still-costs-the-verdict.md)
- [The opening after a long moved run read all of it](long-moved-run-delays-the-next-opening.md)
- [A room with hundreds of changed loads takes minutes](many-changed-loads-take-minutes.md)
- [Marks outlive their records (open)](marks-outlive-their-records.md)
- [`--mask-values` shows the keys of a map with mixed values (open)](masking-shows-the-keys-of-a-map-with-mixed-values.md)
- [A node that restarts in an overload doesn't vote for minutes](node-that-restarts-in-an-overload-never-votes.md)
- [Nodes can't be added in an overload (open)](nodes-cannot-be-added-in-an-overload.md)
- [An object that `toJSON` copies can be shared unseen (open)](object-that-tojson-copies-is-shared-unseen.md)
- [An opening copies a whole unclosed run while a home is down](opening-copies-an-unclosed-run-while-a-home-is-down.md)
- [Opening a fleet's logs at once lags by more than 10 s](opening-many-logs-at-once-lags.md)
- [An ordinary `toJSON` costs a fault its conviction (open)](ordinary-tojson-costs-a-conviction.md)
- [Imports that overlap refuse a whole room](overlapping-imports-refuse-a-whole-room.md)
- [A padded id of an old record is replayed plain (open)](padded-id-of-an-old-record-is-replayed-plain.md)
- [Quiet rooms with large values take far more disk until their merge (open)](quiet-rooms-with-large-values-swell-until-their-merge.md)
- [Rare wrong answers in small rooms](rare-wrong-answers-in-small-rooms.md)
- [A rate enlarges a rounding past its bound (open)](rate-enlarges-a-rounding-past-its-bound.md)
- [Four queries of one room stopped capture for all (open in part)](reads-of-one-room-starve-capture.md)
- [A reducer that changes and keeps its name inherits the marks](reducer-that-keeps-its-name-inherits-the-marks.md)
- [A stopped run turns off Immer's freezing in the host (open in part)](redux-broken-off-replay-turns-off-immers-freezing.md)
- [Beside a `null` member, an event that uses a `Date` left a gap (open in part)](redux-null-member-beside-a-date-leaves-a-gap.md)
- [A registry on files that were put back kept its generation (open in part)](registry-on-files-that-are-put-back-keeps-its-generation.md)
- [An event that its reducer rejected was recorded as applied](rejected-attempt-is-recorded-as-applied.md)
- [A log that was opened often fell minutes behind](reopening-a-log-often-lags-for-minutes.md)
- [A resync after a bad payload gets the room refused](resync-after-a-bad-payload-refuses-the-room.md)
- [A rollback that misleads two witnesses passes for a restart (open)](rollback-that-misleads-two-witnesses.md)
- [A room was refused while its new home was about to start](room-refused-while-its-new-home-starts.md)
- [A room that opened slowly was never swept (open in part)](room-that-opens-slowly-is-never-swept.md)
- [Skips are listed late through deploys](skips-are-listed-late-through-deploys.md)
- [Some odd splits still make a page read far back](some-odd-splits-take-a-full-pass.md)
- [Very many splits or gaps make a query slow](some-rooms-cost-seconds-or-gigabytes.md)
- [Some splits are listed later than 30 s](some-splits-are-listed-late.md)
- [A new recorder that ends in a fleet of v0.6 leaves the registry silent (open)](stopped-canary-silences-the-registry.md)
- [A node that was stopped keeps its records past the retention (open)](stopped-node-keeps-records-past-retention.md)
- [A stretch that outlasts retention is swept again at each expiry](stretch-that-outlasts-retention-is-swept-again.md)
- [An `undefined` field in another key slows every replay (open)](undefined-field-elsewhere-slows-every-replay.md)
- [A record of v0.6's package is blamed beside one with the new marks (open)](unmarked-record-is-blamed-beside-a-marked-one.md)
- [An unread `undefined` field gets a fix refused (open)](unread-undefined-field-refuses-a-fix.md)
- [An `--until` inside a partition replays all of it](until-inside-a-partition-replays-it-all.md)
- [Visits fall behind in a long day (open)](visits-fall-behind-in-a-long-day.md)
- [A whole double differs from itself with a point (open)](whole-double-differs-from-itself-with-a-point.md)
- [Wrapping a library's date gets a healthy room refused (open)](wrapping-a-library-date-refuses-a-healthy-room.md)
- [For three Yjs faults, a report had only hashes (partly open)](yjs-reports-give-no-paths.md)

## Limits

- [In an upgrade from the first release, a log that was being opened gets a false gap](first-release-opening-in-flight-leaves-a-gap.md)
- [A healthy room is refused while its late log is behind](healthy-room-behind-a-late-restore-is-refused-as-earlier.md)
- [A killed Go recorder of the first release leaves its logs unclosed, though its spool is sent](killed-recorder-of-the-first-release-leaves-a-gap.md)
- [A recorder that ends while all nodes are down gets every closed room refused](recorder-that-ends-in-an-outage-refuses-every-closed-room.md)
- [A resent record's `captured` time changes](resent-record-changes-its-captured-time.md)
- [A cluster that is upgraded on completely full disks can't change its map](upgraded-full-disks-refuse-revoke-and-retention.md)

## Fixed, tested in `internal/base/disk`

- [Full disks kept a credential from being revoked](full-disks-block-revoking-and-shortening-the-retention.md)

## Fixed, tested in `internal/capture/folder`

- [A later `members` line couldn't drop a replica](members-line-cannot-drop-a-replica.md)
- [One rotten block stopped a local folder for all rooms](one-rotten-block-stops-a-folder-for-all-rooms.md)

## Fixed, tested in `internal/capture/node/internal/holdings`

- [A sound run at the edge of retention was once refused as `chain`](rising-floor-reads-as-a-broken-chain.md)

## Fixed, tested in `internal/capture/node/keepsakes`

- [Nodes copied dropped cases back and forth](cases-past-their-budget-are-copied-and-dropped-again-and-again.md)

## Fixed, tested in `internal/capture/node/liveness`

- [Silent logs keep idle nodes busy](silent-logs-keep-idle-nodes-busy-for-good.md)
- [After an upgrade, a recorder that was killed before it got every closed room refused](upgrade-after-a-killed-recorder-refuses-every-closed-room.md)

## Fixed, tested in `internal/capture/node`

- [A base that was declared twice hid a saved record](a-base-that-is-declared-twice-hides-a-record.md)
- [One look at a closed room refused it](a-look-at-a-closed-room-refuses-it.md)
- [A node that missed a late tail made the others expire it](a-peers-floor-hides-a-late-tail.md)
- [A refill listed all that it lacked before it copied any](a-refill-lists-all-that-it-lacks.md)
- [A round of repair held a summary of every room of a peer](a-round-holds-all-of-a-peers-rooms.md)
- [A viewer hides a replica's later events](a-viewer-hides-a-replicas-later-events.md)
- [A zone that is down delays openings, and refuses queries](a-zone-that-is-down-delays-openings-and-queries.md)
- [An added node was taken for silent at once](added-node-is-taken-for-silent-at-once.md)
- [An added zone made a gap of one zone's loss](added-zone-makes-one-zones-loss-a-gap.md)
- [A server on an old copy of `admin.json` escapes a required registry](admin-copy-escapes-required-registry.md)
- [`bisect` agreed over a drift, though the recorder could read the state](agree-asks-no-check-of-a-host-that-can-give-one.md)
- [`agree` over a cut-off move with no close](agree-over-a-cut-off-move-with-no-close.md)
- [Agree though peers hold the replicas later events](agree-though-peers-hold-the-replicas-later-events.md)
- [`bisect` agreed on a closed room that was loaded again on paused servers](agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server.md)
- [After a crash, a later alert's command was refused](alert-after-a-crash-is-refused.md)
- [A backlog outlasted full disks for good](backlog-outlasts-full-disks.md)
- [`bisect` agreed over a split that waited in a host's queue](bisect-agrees-while-catch-up-says-the-queue-is-behind.md)
- [A clean move behind a backlog was refused as `chain`](clean-handover-behind-a-backlog-breaks-the-chain.md)
- [A clock that was set right between a crash and the restart misplaced a run](clock-set-right-between-restarts-misorders-runs.md)
- [A closed connection passes for a node's stop](closed-connection-passes-for-a-nodes-stop.md)
- [Logs that closed during an outage kept their host's memory](closed-logs-bloat-the-host-during-an-outage.md)
- [A closed room that had shrunk is refused](closed-room-that-had-shrunk-is-refused.md)
- [`compare` refused everything with an old cluster file, beside one dead node](compare-fails-with-an-old-file-beside-a-dead-node.md)
- [`compare` left out rooms whose openings waited in a spool](compare-leaves-out-rooms-that-are-shed.md)
- [`compare` passed a room whose records a restore of all nodes had lost](compare-passes-a-room-that-a-restore-cut-short.md)
- [`compare` passed a silent log that had no saved record](compare-passes-a-silent-log-with-no-record.md)
- [`compare` passed a room that a cut-off server had loaded](compare-passes-over-a-registered-run.md)
- [After a seal, `compare --since` passed over the lost records](compare-since-passes-over-a-seal.md)
- [After all nodes' folders were copied, `bisect` agreed over a cut-off recorder's split](copying-all-nodes-folders-drops-the-roll-and-bisect-agrees.md)
- [A server in a crash loop never caught up after an outage](crash-loop-never-catches-up.md)
- [A crashed server's recorder has no name](crashed-servers-recorder-has-no-name.md)
- [A life that was cut off was counted again as a stop](cut-off-life-was-counted-again-as-a-stop.md)
- [A recorder that ended while cut off didn't say that it stays silent](cut-off-recorder-ends-without-a-warning.md)
- [While a server was cut off, splits that it couldn't explain weren't posted in reopened rooms](cut-off-server-stops-the-posts-of-unrelated-splits.md)
- [Damage in a spent run was never cleared](damage-in-a-spent-run-is-never-cleared.md)
- [With one dead disk, `show`, `diff`, `replay` and `cat` refused every live room](dead-disk-refuses-show-diff-and-replay.md)
- [A dead recorder got a plain drift refused](dead-recorder-refuses-a-plain-drift.md)
- [A dead third replica refuses a named pair](dead-third-replica-refuses-a-named-pair.md)
- [A denied load refused another tenant's room](denied-load-refuses-another-tenants-room.md)
- [A departed replica's list of members kept a sound room refused](departed-replicas-members-list-refuses-for-good.md)
- [`diff` and `state` answered from old records of a shed or silent log](diff-and-state-answer-from-old-records.md)
- [`diff` and `state` read across an unheard run](diff-reads-across-an-unheard-run.md)
- [`diff`, `state`, `cat` and `show` answered from partial data after a move to a paused server](diff-state-cat-and-show-answer-over-a-move-to-a-cut-off-server.md)
- [`admin drain` deleted the last sound copy](drain-drops-the-last-real-copy.md)
- [A drain expired a late tail long before its time](drain-expires-a-late-tail.md)
- [In a cluster of three, a drain never ended while rooms were opened again](drain-never-ends-while-rooms-are-reopened.md)
- [A drained node that was off held up a refill](drained-node-that-is-off-holds-up-a-refill.md)
- [A dropped erasure counted for the next](dropped-erasure-counts-for-the-next.md)
- [An emptied, drained node and one removal made a gap](emptied-drained-node-and-one-removal-make-a-gap.md)
- [An emptied, drained node made one disk's loss a gap](emptied-drained-node-makes-one-disk-loss-a-gap.md)
- [An emptied node and a new one answered for the whole cluster](emptied-node-and-new-node-answer-for-the-cluster.md)
- [An emptied node answered a time seek](emptied-node-answers-a-time-seek.md)
- [Emptied node answers the roll call alone](emptied-node-answers-the-roll-call-alone.md)
- [An empty node confirmed a restore](empty-added-node-confirms-a-restore.md)
- [An `end` line behind a partition left its log open](end-line-behind-a-partition-leaves-its-log-open.md)
- [An `end` line removed a seal's gap](end-line-removes-a-seals-gap.md)
- [`admin erase` never ended while one disk was completely full](erase-never-ends-on-a-full-disk.md)
- [A backup taken during an erasure brought the room's blocks back](erased-room-back-from-hot-backup.md)
- [A block file that was put back brought an erased room back to the disk](erased-room-returns-with-a-block-file.md)
- [An erased room came back with a backup that was copied over the node's folder](erased-room-stays-after-a-backup-is-copied-over.md)
- [An erasure waited for ever for damage that no peer could mend](erasure-waits-for-damage-that-no-peer-can-mend.md)
- [An old excuse on one node outranked a recorder's later calls to the others](excuse-at-a-higher-turn-hides-a-later-call.md)
- [Nodes that copy an excuse drop a recorder that they have met since](excuse-that-is-learnt-late-outranks-later-calls.md)
- [`expect` leaves no line in the access log](expect-leaves-no-line-in-the-access-log.md)
- [A first writer that outlived the takeover was acknowledged and hidden](expired-first-writer-is-acknowledged-and-hidden.md)
- [A fork at the edge of retention comes and goes](expired-fork-depends-on-who-answers.md)
- [Once a departed replica had expired, any cut-off server refused every answer about its room](expired-replica-refuses-every-range-while-any-server-is-cut-off.md)
- [A replica whose log had expired was left out, though it was loaded again on a cut-off server](expired-replica-reloaded-on-a-cut-off-server-is-left-out.md)
- [A seal from before the retention refused a room's next session](expired-seal-refuses-the-next-session.md)
- [Expiry ended the gap of a room that was sealed whole](expiry-ends-the-gap-of-a-wholly-sealed-room.md)
- [An old record's expiry ended a seal's gap](expiry-of-an-old-record-ends-a-seals-gap.md)
- [Records that expired beside a hole were reported as damage](expiry-on-a-spare-leaves-false-damage.md)
- [Expiry turned sound short runs into lasting damage](expiry-turns-sound-short-runs-into-lasting-damage.md)
- [An export dropped its whole copy in a short outage](export-drops-its-whole-copy-in-a-short-outage.md)
- [An export agreed over a split that a restore of all nodes had lost](export-forgets-a-restore.md)
- [An export refused for lack of its runs' times](export-lacks-the-times-of-its-runs.md)
- [An export over a slow link stalls, or is refused](export-over-a-slow-link-is-refused.md)
- [A file from `export --since` refused a quiet room's skip for good](export-since-refuses-a-quiet-skip.md)
- [`bisect` agreed after a killed server's replica had failed over to one that was cut off](failover-to-a-cut-off-server-agrees.md)
- [A fast clock on a sealed server turned its records into `chain`](fast-clock-on-a-sealed-server-breaks-the-chain.md)
- [A first folder answered and acknowledged alone](first-folder-answers-and-acknowledges-alone.md)
- [A node's first folder voted from an empty disk](first-folder-of-grown-cluster-votes-empty.md)
- [First folders began a second cluster within a day of `init`](first-folders-begin-anew-within-a-day.md)
- [A first session on a cut-off server gets `agree`](first-session-on-a-cut-off-server-gets-agree.md)
- [A node started on another node's data](foreign-data-folder-accepted.md)
- [A node on another cluster's old data told its sound peers that their disks were old](foreign-old-data-stops-the-healthy-nodes.md)
- [A forgotten empty run came back as a gap](forgotten-empty-run-comes-back-as-a-gap.md)
- [A fork agreed once one side had rotted](fork-with-a-rotten-side-agrees.md)
- [One full disk kept an emptied node from ever being ready, and so from being removed itself](full-disk-keeps-an-emptied-node-from-ready.md)
- [A node that restarted after a full disk brought back a recorder that had closed](full-node-brings-back-a-recorder-that-closed.md)
- [A full node listed closed logs as silent](full-node-lists-closed-logs-as-silent.md)
- [A gap wasn't filled while the registry was down](gap-is-not-filled-while-the-registry-is-down.md)
- [What a restore had lost turned `unavailable` once its run began to expire](gap-of-a-restore-turns-unavailable-as-expiry-begins.md)
- [Giving up two nodes left no gap](giving-up-two-nodes-leaves-no-gap.md)
- [The guess at a kill still convicted on a page](guess-of-a-kill-still-convicts-on-a-page.md)
- [A hand-off dropped the only copies, during read errors](hand-off-drops-copies-that-meet-read-errors.md)
- [A room whose log was opened every few seconds was never handed off](hand-off-never-ends-while-a-log-is-reopened.md)
- [A clean handover got the room refused for good](handover-refuses-the-room-for-good.md)
- [`bisect --hash` called a true hash a wrong call after a move to a paused server](hash-on-a-cut-off-server-is-called-a-wrong-call.md)
- [A hole that opened during a wait was called a skip](hole-that-opens-during-a-wait.md)
- [A hung disk hung `verify`, and was never healed](hung-disk-hangs-verify-and-is-never-healed.md)
- [A hung disk lists closed logs as silent](hung-disk-lists-closed-logs-as-silent.md)
- [A node whose disk hung passed its health check](hung-disk-passes-the-health-check.md)
- [Issuing a credential during a zone's outage stopped every room](issue-during-zone-outage-stops-every-room.md)
- [A cluster that began anew deceived a client whose credential it had issued](issued-credential-is-deceived-by-a-cluster-begun-anew.md)
- [A joiner refused a room that was born after a restore of all nodes](joiner-refuses-a-room-born-after-a-restore.md)
- [A question's kept block stood in for a corrected checkpoint](kept-block-stands-in-for-a-corrected-floor.md)
- [`bisect` agreed over a killed recorder's spool, though it had said that it was behind there](killed-recorder-that-was-behind-is-not-waited-for.md)
- [Killed recorders unsent run gets agree](killed-recorders-unsent-run-gets-agree.md)
- [A killed replica stayed in use, so its split never healed](killed-replica-stays-in-use.md)
- [A lagging peer gets an old skip refused](lagging-peer-refuses-an-old-skip.md)
- [A last edit before a close refuses a healthy room](last-edit-before-a-close-refuses-a-healthy-room.md)
- [A room's last visit could leave its marks](last-visit-leaves-an-expired-rooms-marks.md)
- [A late close passed an unheard run's events for echoes](late-close-passes-twenty-events-for-echoes.md)
- [A late `end` line hid a live writer](late-end-line-hides-live-writer.md)
- [A late parent that was applied on a cut-off server was called `skipped`](late-parent-applied-on-a-cut-off-server-is-called-skipped.md)
- [A run that was read late went last, and a lasting split was called healed](late-read-run-goes-last-and-heals-a-lasting-split.md)
- [A dead server's spool went last if an empty run had come after it](late-run-goes-last-after-empty-run.md)
- [A late spool of the oldest run wedged its room](late-spool-of-the-oldest-run-wedges-the-room.md)
- [A late tail had a merged block copied once for each run in it](late-tail-copies-a-merged-block-for-each-run.md)
- [On a full disk, a late tail expired before its time](late-tail-expires-early-on-a-full-disk.md)
- [A late tail expired with the records after it](late-tail-expires-with-the-records-after-it.md)
- [A late run in the middle of a question crashed `bisect`](late-tail-in-the-middle-of-a-question-crashes-bisect.md)
- [A late tail that wasn't in a block yet expired at once](late-tail-not-yet-in-a-block-expires-at-once.md)
- [An earlier server's late tail ends the doubt about a later torn line](late-tail-settles-a-doubt-about-a-later-record.md)
- [After a late tail, a healthy room was refused once retention reached the moved run](late-tail-then-expiry-refuses-for-good.md)
- [Later culprit while a listed member is unheard](later-culprit-while-a-listed-member-is-unheard.md)
- [A later event was named as the earliest, while the first split lay with a paused server](later-event-named-earliest-after-a-move-to-a-cut-off-server.md)
- [Lists never drop an expired replica](lists-never-drop-an-expired-replica.md)
- [Lists that are all stale drop two members](lists-that-are-all-stale-drop-two-members.md)
- [A record in the oldest run expired the whole log](live-oldest-run-expires-the-whole-log.md)
- [A live pair agreed while the source of a resync was unsent](live-pair-agrees-while-a-resyncs-source-is-unsent.md)
- [A live run was declared spent, and its later records vanished](live-run-is-declared-spent-and-its-records-vanish.md)
- [A replica that the stream's node hadn't heard of was never compared](log-that-the-streams-node-lacks-is-not-swept.md)
- [A log whose seal was undone was not listed when its server died](log-with-an-undone-seal-is-never-listed-silent.md)
- [Records that only one node took expired, and were then acknowledged](lone-copies-expire-and-are-acknowledged.md)
- [A reply that was too long stopped a drain, silently](long-head-reply-stops-a-drain.md)
- [Long read errors in a drain lost records](long-read-errors-in-a-drain-lose-records.md)
- [A longer retention revived an expired seal](longer-retention-revives-an-expired-seal.md)
- [A loss beside a removal left no gap](loss-beside-a-removal-leaves-no-gap.md)
- [A loss in the middle of a drain left no gap](loss-in-a-drain-leaves-no-gap.md)
- [A lost owner file made a node's data foreign](lost-owner-file-makes-a-nodes-data-foreign.md)
- [Thousands of replicas of one room stalled other rooms](many-replicas-in-one-room-stall-other-rooms.md)
- [A room agreed over a member's missing run once its peers closed](members-trace-ends-when-the-peers-close.md)
- [A machine's memory that missed a life proved a rolled-back disk](memory-that-missed-a-life-proves-a-rolled-back-disk.md)
- [A healthy replica that passed through a cut-off server was named for `skipped`](move-through-a-cut-off-server-is-called-skipped.md)
- [A run that took itself for the first was refused once its restore expired](moved-run-refused-after-expiry.md)
- [A muster passes over the one node that still waits](muster-passes-over-a-node-that-still-waits.md)
- [A named pair got a later culprit beside a cut-off server](named-pair-gets-a-later-culprit-beside-a-cut-off-server.md)
- [A named pair gets a later culprit beside a lost run](named-pair-gets-a-later-culprit-beside-a-lost-run.md)
- [A recorder that started on the same machine took a paused one off the roll](neighbour-on-the-spool-folder-excuses-a-paused-recorder.md)
- [After a new generation, `seal` failed for a dead server with advice that couldn't work](new-generation-strands-a-dead-server.md)
- [A new server's row was read too late](new-servers-row-is-read-too-late.md)
- [Newcomer on a cut off server gets agree](newcomer-on-a-cut-off-server-gets-agree.md)
- [A registered load that was given up forked its log](node-load-that-is-given-up-forks-its-log.md)
- [A node's outage filled its disk a retention later](node-outage-fills-its-disk-a-retention-later.md)
- [A restart made the nodes forget a recorder that was cut off](node-restarts-forget-the-cut-off-recorder.md)
- [Restored nodes agreed over the split that they had lost](nodes-that-know-they-lost-records-agree.md)
- [`--nothing-lost` couldn't clear two moves](nothing-lost-cannot-clear-two-moves.md)
- [`--nothing-lost` cleared an earlier restore from the same backup](nothing-lost-clears-an-earlier-restore-from-one-backup.md)
- [`--nothing-lost` cleared an earlier restore](nothing-lost-clears-an-earlier-restore.md)
- [An old cluster file missed the one node that still ran](old-cluster-file-misses-live-node.md)
- [A connection from before a node's restart got a query refused](old-connection-refuses-a-query.md)
- [A mended loss made a gap of one zone's loss](old-mended-loss-makes-one-zones-loss-a-gap.md)
- [An old recorder that knocks is ignored](old-recorder-that-knocks-is-ignored.md)
- [An old server's checks hide a move with no close](old-servers-checks-hide-a-move-with-no-close.md)
- [An old server's checks kept a log from expiring](old-servers-checks-stop-a-logs-expiry.md)
- [An old session that was sent again ended a later run](old-session-ends-a-later-run.md)
- [An old skip in a log that has closed passes for a young one](old-skip-in-a-closed-log-passes-for-young.md)
- [An old skip in a quiet room is refused after a seal](old-skip-in-a-quiet-room-is-refused-after-a-seal.md)
- [A clock's step after an idle opening convicted a late parent](one-clock-step-after-an-idle-opening-convicts.md)
- [One step of a clock convicts a late parent on a page](one-clock-step-convicts-a-late-parent-on-a-page.md)
- [One node whose disk had died got every live room refused](one-dead-disk-refuses-every-live-room.md)
- [One dead node stopped every room while a new one filled](one-dead-node-stops-all-while-a-late-newcomer-fills.md)
- [One late tail stopped spares acknowledging other rooms](one-late-tail-stops-spares-acknowledging-other-rooms.md)
- [With one node down and another slow, the third answered the roll call alone](one-node-answers-the-roll-call-alone.md)
- [One dropped connection made a silent recorder pass for killed](one-reset-connection-makes-a-silent-recorder-pass-for-killed.md)
- [One witness at a time stopped ordinary restarts](one-witness-stops-ordinary-restarts.md)
- [An opening copied a whole run while a home was down](opening-copies-the-whole-run-while-a-home-is-down.md)
- [An opening that came during the second wait wasn't flushed](opening-during-the-second-wait-is-not-flushed.md)
- [A log whose opening is retried across `remove --lost` reads as silent](opening-that-spans-a-lost-node-stays-silent.md)
- [Openings that timed out together were made again together, for ever](openings-that-time-out-are-retried-unchanged.md)
- [One tenant's clean stop made `compare` exit 3 for another's prefix](other-tenants-clean-stop-fails-compare.md)
- [Own events are ignored while the old log is open](own-events-are-ignored-while-the-old-log-is-open.md)
- [Own events in a pause are ignored](own-events-in-a-pause-are-ignored.md)
- [A node's packs could deadlock after a reconnection](packs-deadlock-after-a-reconnection.md)
- [A page passed over its snapshot's maker](page-passes-over-its-snapshots-maker.md)
- [Passing read errors ended a log that was sent again](passing-read-errors-end-a-log-that-is-sent-again.md)
- [A paused server's own check broke a healthy room's chain](paused-node-servers-own-check-breaks-the-chain.md)
- [A node that resumed from a pause took a silent recorder for a killed one](paused-node-takes-a-paused-recorder-for-a-killed-one.md)
- [A paused peer held up each group's floors for 5 s](paused-peer-slows-a-restart-after-expiry.md)
- [A peer that missed a life proved a rolled-back disk](peer-that-missed-a-life-proves-a-rolled-back-disk.md)
- [A power cut wiped an accepted run, and its room agreed](power-cut-wipes-a-run-that-log-had-accepted.md)
- [The provenance of an unknown run is ignored](provenance-of-an-unknown-run-is-ignored.md)
- [A query gave up just as its room's new home started](query-gives-up-as-a-new-home-starts.md)
- [A read missed a fork that a verdict had found](read-misses-a-fork-that-a-verdict-found.md)
- [`rebuild` and `diff` answered past what a restore of all nodes had lost](readers-answer-past-a-restores-loss.md)
- [After a reboot, a shared folder's runs were laid in the wrong order](reboot-lays-a-shared-folders-runs-in-the-wrong-order.md)
- [A rebuilt index took no marks from its peers](rebuilt-index-takes-no-marks.md)
- [`record` promised for a writer that never waited](record-promises-for-a-writer-that-never-waits.md)
- [The roll call passed over a recorder that only one node knew](recorder-on-one-nodes-roll-is-not-waited-for.md)
- [A refill skipped the floor that readers need](refill-skips-the-floor-that-readers-need.md)
- [A refusal for a replica that nothing names has no range](refusal-for-an-unnamed-replica-has-no-range.md)
- [A registered server that has loaded no room yet bore on all rooms](registered-server-with-no-room-yet-refuses-all.md)
- [A load after a restore of all nodes turned a `gap` into `agree`](reload-after-a-restore-of-all-gets-agree.md)
- [A reload hid a seal from the readers](reload-hides-a-seal-from-the-readers.md)
- [After `remove --lost`, a live recorder vouched for logs that had lost their tails](remove-lost-lets-bisect-agree-over-lost-records.md)
- [Renewed records expire with another run's copy](renewed-records-expire-with-a-fillers-copy.md)
- [Repair compared every ended run, in every round](repair-compares-every-ended-run.md)
- [A repeat is acknowledged, and expires by its first arrival](repeat-expires-by-its-first-arrival.md)
- [A repeat kept expired payloads on disk](repeat-keeps-expired-payloads-on-disk.md)
- [The test of repeats failed in 2 runs of 40](repeat-test-depended-on-who-compares.md)
- [`--nothing-lost` still cleared an earlier, real loss](repeated-nothing-lost-clears-an-earlier-loss.md)
- [A server that died half cut off made refusals slow](replaced-server-refuses-every-closed-room.md)
- [A replica that left in a young hole was named while a recorder was cut off](replica-that-left-in-a-young-hole-is-named.md)
- [An agreement didn't say that a replica which had left may have come back](replica-that-left-is-not-listed-as-unheard.md)
- [Records that were sent again were acknowledged on one copy](resent-record-is-acknowledged-on-one-copy.md)
- [While the nodes' disks were full, restarting a server turned a refusal into `agree`](restart-while-disks-are-full-turns-a-refusal-into-agree.md)
- [A restart without the spool ended the refusal](restart-without-the-spool-ends-the-refusal.md)
- [A node that restarts keeps an excuse that a recorder's later calls had undone](restarted-node-keeps-an-excuse-that-later-calls-undid.md)
- [A restarted peer forgot the wear that it had witnessed](restarted-peer-forgets-rollback.md)
- [Restored nodes agreed while a newer recorder was paused](restore-of-all-agrees-while-a-newer-recorder-is-paused.md)
- [After a restore of all nodes a lost room was denied](restore-of-all-denies-rooms-and-joiners.md)
- [Restored nodes expired by the backup's retention](restore-of-all-expires-by-the-backups-retention.md)
- [A restore of all nodes hid a joiner](restore-of-all-hides-a-joiner.md)
- [A restore of all nodes hid a room's first session](restore-of-all-hides-a-rooms-first-session.md)
- [After a restore of all nodes, a live recorder's closed run was lost with no gap](restore-of-all-nodes-blames-a-reloaded-replica.md)
- [A restore stopped counting before its rooms had expired](restore-stops-counting-before-its-rooms-expire.md)
- [A node that had been down brought back a recorder that had left](returning-node-brings-back-a-recorder-that-left.md)
- [A returning node counted a retired one as lost](returning-node-counts-a-retired-one-as-lost.md)
- [A returning node made fresh records expire](returning-node-expires-fresh-records.md)
- [A returning node has expired records acknowledged](returning-node-has-expired-records-acknowledged.md)
- [A node that came back made a cut-off recorder pass for killed](returning-node-spreads-a-stale-kill.md)
- [A recorder with a revoked credential kept a dead spool from a sound one](revoked-neighbour-keeps-a-dead-spool-unsent.md)
- [Roll calls for held rooms delayed the pages of all others](roll-calls-for-held-rooms-delay-every-other-page.md)
- [A rollback on a server that is cut off is posted as a duplicate](rollback-on-a-cut-off-server-is-paged-as-a-duplicate.md)
- [A rolled-back volume hid a saved split](rolled-back-volume-hides-a-saved-split.md)
- [After a rolling deploy, every later split was refused](rolling-deploy-refuses-every-later-split.md)
- [`rooms` called a sealed room whole](rooms-calls-a-sealed-room-whole.md)
- [Rows that were deleted after a seal let a held room agree](rows-deleted-after-a-seal-let-a-held-room-agree.md)
- [A run that was declared again after a restore had lost its list of members](run-declared-again-has-no-members.md)
- [A run that was refused as expired left no trace, and the room agreed over its fault](run-refused-as-expired-leaves-no-trace-and-gets-agree.md)
- [A run that was still being sent was refused as a gap](run-that-is-still-being-sent-is-a-gap.md)
- [A room that shrank was refused for good](scale-down-refuses-the-room-for-good.md)
- [A scrub put back into the index a block that expiry was about to delete](scrub-brings-back-what-a-pass-is-deleting.md)
- [After a failover, no report said that a run had been sealed](seal-before-a-failover-makes-the-log-whole.md)
- [A seal joined two overlapping writers](seal-joins-two-writers-into-a-false-split.md)
- [A seal outlives the return of its recorder](seal-outlives-the-return-of-its-recorder.md)
- [`seal` could end the runs of the wrong recorder](seal-takes-the-wrong-recorder.md)
- [A seal turns a gap into a broken chain](seal-turns-a-gap-into-a-broken-chain.md)
- [A seal waits anew for every run](seal-waits-anew-for-every-run.md)
- [A seal with an old file leaves logs open](seal-with-an-old-file-leaves-logs-open.md)
- [Once a registry was given up, a skip in any closed log was `undecided`](sealed-registry-makes-every-closed-skip-undecided.md)
- [A sealed run was spent, and its later records vanished](sealed-run-is-spent-and-its-later-records-vanish.md)
- [A cluster's second node answered for it while it was empty](second-node-answers-while-empty.md)
- [A second restart beside a dead node stopped the cluster](second-pod-restart-beside-a-dead-node-stops-the-cluster.md)
- [A second spell of read errors drops a repeating run](second-read-hiccup-drops-a-repeating-run.md)
- [A live recorder didn't notice a second restore of all nodes](second-restore-lets-bisect-agree-over-lost-records.md)
- [A log's second list passed for the latest](second-stale-list-drops-two-members.md)
- [A second start forgot a peer that the disk had outlived](second-start-forgets-an-outlived-peer.md)
- [A spool that came after a seal didn't undo it](sent-spool-does-not-undo-a-seal.md)
- [A server that only one node knew was passed over](server-that-one-node-knows-is-passed-over.md)
- [A doubt that another server had settled left the log open at its next empty load](settled-doubt-reopens-a-closed-log.md)
- [Recorders that shared a folder had a log's runs swapped](shared-spool-folder-lays-runs-in-the-wrong-order.md)
- [A recorder that was killed before it had reached most nodes got every closed room refused](short-lived-recorder-is-never-known-to-be-killed.md)
- [Two writers that overlapped for half a second gave a false `duplicate`](short-overlap-of-two-writers-is-a-false-split.md)
- [A short rollback escaped a live recorder](short-rollback-escapes-a-live-recorder.md)
- [A `--since` after a seal was refused once the log went on](since-after-a-seal-is-refused.md)
- [A `--since` from before an outage passed over a sealed tail](since-before-the-outage-skips-a-sealed-tail.md)
- [`--since` passed over an unheard run before an older snapshot](since-skips-an-unheard-run-before-an-older-snapshot.md)
- [`--since` a time took a head for each ended log](since-takes-a-head-for-each-ended-log.md)
- [Slow disks kept a drain from ending](slow-disks-keep-a-drain-from-ending.md)
- [Files that were imported over 10 s apart were refused](slow-import-refuses-whole-rooms.md)
- [Two spares acknowledged a tail whose place had expired](spares-acknowledge-a-tail-that-has-expired.md)
- [A split is named across a pause that hides an earlier one](split-is-named-across-a-pause-in-a-silence.md)
- [An open log that came from a dead recorder's spool was never listed as silent](spool-sent-log-never-listed-silent.md)
- [A list from before two joiners dropped both](stale-list-drops-two-members.md)
- [An emptied node let a stale one expire](stale-node-expires-by-an-old-retention.md)
- [A stale peer confirms a backup's retention](stale-peer-confirms-a-backups-retention.md)
- [A recorder that stalls is given up on within the lag](stalled-recorder-is-given-up-within-the-lag.md)
- [Restarts while a spool was sent put a false gap in its log](stand-in-run-leaves-a-false-gap.md)
- [With one node in trouble, `status` called all the others cut off](status-calls-healthy-nodes-cut-off.md)
- [`status` listed live recorders as silent just after one node's pause](status-calls-live-recorders-silent-after-a-nodes-pause.md)
- [Status said whole while repair rested](status-says-whole-while-repair-rests.md)
- [`status` said whole while a node was cut off from its peers](status-says-whole-with-copies-missing.md)
- [Stay on a cut off server gets agree](stay-on-a-cut-off-server-gets-agree.md)
- [A replica's stay on a cut-off server left no gap](stay-on-a-cut-off-server-leaves-no-gap.md)
- [`Recorder.Stop` closed a log that a killed recorder had left open](stop-closes-the-log-inherited-from-a-killed-recorder.md)
- [`Recorder.Stop` left a log closed in which its host had missed every event](stop-leaves-a-closed-log-closed.md)
- [A stranger's seal refused the readers for good](strangers-seal-refuses-readers-for-good.md)
- [A range that is only suspected was worded as lacking](suspected-range-is-worded-as-lacking.md)
- [The sweeper pages for a late parent that was applied on a cut-off server, if the old log closed with no check](sweeper-pages-a-late-parent-on-a-cut-off-server-if-the-log-closed-with-no-check.md)
- [A node that was off hid a restore of the others](switched-off-node-hides-a-restore-of-all.md)
- [A room that started from another room's snapshot got false `duplicate` splits](template-snapshot-gives-a-false-duplicate.md)
- [A tenant could excuse another's recorder](tenant-excuses-anothers-recorder.md)
- [A time inside an unheard stay got the old state](time-inside-an-unheard-stay-gets-the-old-state.md)
- [Two copies in three zones couldn't do without a zone](two-copies-in-three-zones-cannot-do-without-a-zone.md)
- [With two copies, one dead node stopped rooms while another filled](two-copies-unavailable-during-move.md)
- [A container excused a paused one that had its host name and spool path](two-disks-pass-for-one-spool-folder.md)
- [Two recorders that sent one dead spool lost its records](two-senders-of-one-dead-spool-lose-its-records.md)
- [After an unconfirmed restart, any silent registered server refused rooms that began later](unconfirmed-restart-disables-the-registry.md)
- [A seal that records had undone came back when a node was lost](undone-seal-comes-back.md)
- [An undone seal is never listed again](undone-seal-is-never-listed-or-sealed-again.md)
- [A repeat in a run that no node knew was called a `drift`](unheard-repeat-is-called-drift.md)
- [An unheard run was refused as `earlier`, with no range](unheard-run-is-refused-as-earlier-with-no-range.md)
- [An unlisted newcomer on a silent server hides an earlier split](unlisted-newcomer-hides-an-earlier-split.md)
- [An unnamed replica's gap hid an earlier bad load](unnamed-replicas-gap-hides-an-earlier-bad-load.md)
- [A registry that nobody could read was taken for empty](unread-registry-is-taken-for-empty.md)
- [A dead recorder whose spool couldn't be read got every closed room refused](unreadable-spool-refuses-every-closed-room.md)
- [`--until` in the middle of a closed room was refused for a dead recorder](until-in-the-past-is-refused-for-a-silent-recorder.md)
- [An `--until` inside a silence agreed in a room with no list of members](until-inside-a-silence-agrees-in-an-unlisted-room.md)
- [In an upgrade, a peer that had been down couldn't vouch for a node's data](upgrade-with-a-stale-peer-never-proves-its-data.md)
- [The same `bisect` said `split` or `agree` at random](verdict-flips-while-one-node-keeps-expired-records.md)
- [`verify ROOM` passed a log that had lost its end](verify-passes-a-sealed-end.md)
- [A wrong clock moved a bound past a silence or a seal](wrong-clock-moves-a-bound-past-a-silence-or-a-seal.md)
- [A room inside the unflushed window was called a wrong call](young-room-is-no-such-room.md)
- [A zone from its first folders began a new cluster](zone-from-its-first-folders-founds-a-new-cluster.md)

## Fixed, tested in `internal/capture/store/index`

- [A failed write of the index's manifest left Pebble's memory unsound](failed-manifest-write-unsettles-pebble.md)

## Fixed, tested in `internal/capture/store`

- [Adding nodes freed no space on full ones](added-nodes-free-no-space-on-full-ones.md)
- [Later blocks went into a file that had been deleted](deleted-block-file-swallows-later-records.md)
- [A disk out of inodes made the node reopen its store for ever](disk-out-of-inodes-makes-the-node-reopen-for-ever.md)
- [Each poll of a small fleet looked back over its logs](each-poll-of-a-small-fleet-looks-back.md)
- [Each save of a room wrote every log that it ever had](each-save-writes-every-ended-log.md)
- [Logs that had ended put every block out of step](ended-logs-put-every-block-out-of-step.md)
- [An erased room stayed in the write-ahead log's spare files](erased-room-stays-in-spare-log-files.md)
- [Expiry falls behind a short retention](expiry-falls-behind-a-short-retention.md)
- [A failed deletion hid a file from expiry and erasure](failed-unlink-hides-a-file-from-expiry-and-erase.md)
- [The list of changed rooms had no bound](feed-of-changed-rooms-has-no-bound.md)
- [A fifth node freed no space on four full ones](fifth-node-frees-no-space-on-four-full-ones.md)
- [A floor on a full disk dropped the short records of a draft](floor-on-a-full-disk-drops-a-draft.md)
- [A node with no index couldn't start on a full disk](full-disk-and-lost-index-stop-the-start.md)
- [A spell of full disk set the retention's clock back](full-disk-sets-the-retention-clock-back.md)
- [On a completely full disk, a node with many rooms due never freed a file](full-disk-with-many-rooms-never-expires.md)
- [A backup of a running node passed for whole with blocks missing](hot-backup-passes-for-whole.md)
- [A busy room's idle logs could outgrow a draft's 16-bit numbers](idle-logs-outgrow-a-drafts-numbers.md)
- [A node's own index ran through the reserve, and failed the store](index-runs-through-the-reserve.md)
- [A kill during a rebuild of the index forgot the rest of a file](kill-during-index-rebuild-loses-blocks.md)
- [After the disks were full for one retention, a load that had fitted never fitted again](load-that-fitted-never-fits-again.md)
- [A node that kept missing packs grew without bound](missed-packs-take-memory-without-bound.md)
- [A node filled its own disk, and then never expired anything](node-fills-its-own-disk-and-never-expires-again.md)
- [One room's members lines ran the nodes out of memory](one-rooms-members-lines-kill-nodes.md)
- [Packs could expand to 144 MB on each core at once](packs-expand-outside-every-budget.md)
- [Read errors during a reclaim dropped copies silently](read-hiccup-during-reclaim-drops-copies-silently.md)
- [Recovery passed over a copied block that it couldn't read](recovery-passes-over-an-unreadable-copy.md)
- [A file that the store had removed was logged as damage](removed-file-is-logged-as-damage.md)
- [Opening a crowded room's logs again cost by the square of their number](reopening-a-crowded-room-costs-by-the-square.md)
- [Reopening logs of large events ran the nodes out of memory](reopening-logs-of-large-events-kills-nodes.md)
- [A hand-off and a crash left a copy that couldn't be read](replayed-import-outlives-what-it-rests-on.md)
- [Rewriting the marks filled every node's disk in the same second](rewriting-marks-fills-every-disk.md)
- [An older release started on upgraded data, and threw its records away](rollback-after-crash-drops-saved-records.md)
- [One rotten block moved a time bound](rotten-block-moves-a-time-bound.md)
- [A scrub forgot the entry that it had just lost](scrub-forgets-the-entry-that-it-has-just-lost.md)
- [A block that is lost in two steps forgets the first](second-loss-in-a-block-forgets-the-first.md)
- [A second merge joined a broken chain to sound records](second-merge-joins-a-broken-chain.md)
- [An index that went back past a merge lost the period](shortened-manifest-after-a-merge-loses-the-period.md)
- [Just after a shorter retention, new blocks expired at once](shorter-retention-expires-new-blocks-early.md)
- [A shorter retention freed nothing on a completely full disk](shorter-retention-frees-nothing-on-a-completely-full-disk.md)
- [`--delete-older` spared the records of the open period](shorter-retention-spares-the-open-period.md)
- [A shorter retention took an earlier run for a late tail](shorter-retention-takes-an-earlier-run-for-a-late-tail.md)
- [A short block that was spoilt in memory counted as a copy](spoilt-short-block-counts-as-a-copy.md)
- [A write that Pebble had stalled hung the store for good](stalled-index-write-hangs-the-store.md)
- [`verify` passed a node whose index's files had been deleted](verify-passes-an-index-whose-files-are-gone.md)

## Fixed, tested in `internal/cli/host`

- [Small containers killed nodes and sweepers](small-containers-kill-nodes-and-sweepers.md)
- [A sweeper died under a limit on its data](sweeper-dies-under-a-data-limit.md)

## Fixed, tested in `internal/cli`

- [`bisect --until TIME` agreed on a range that had wholly expired](agree-on-expired-time-range.md)
- [`agree` over a sealed log said nothing of the seal](agree-over-a-sealed-log-does-not-say-so.md)
- [`bisect` agreed over an expired split, after a move](agree-over-expired-split-after-a-move.md)
- [`bisect` agrees while a split waits in the buffer of the program that writes to `record`](agree-while-the-split-waits-in-the-writers-buffer.md)
- [A bare hash may recur on a third replica](bare-hash-may-recur-on-a-third-replica.md)
- [`behind` names the child, if a restart's cut claims its late parent](behind-names-the-child-of-a-claimed-late-parent.md)
- [Bisect never ends while replicas keep joining](bisect-never-ends-while-replicas-keep-joining.md)
- [After lost records, `--since` can agree over a split that has healed](blind-start-hides-a-healed-split.md)
- [A bound before a late parent that a restart claims exits 2](bound-before-a-claimed-late-parent-exits-2.md)
- [A bound in another replica's gap gave a partial answer](bound-in-another-logs-gap-gives-partial-answer.md)
- [A bounded export refused if a replica joined after the range](bounded-export-refuses-after-later-join.md)
- [`--build-cmd` was ignored in the rooms of a `--room-cmd`](build-cmd-is-ignored-under-a-prefix.md)
- [No case could be written for an `order` split across a move](case-of-an-order-split-across-a-move-cannot-be-written.md)
- [`cat` and `export` say "no such replica" for one whose recorder is silent](cat-and-export-deny-a-replica-on-a-silent-recorder.md)
- [`cat` and `replay` called an expired range reversed](cat-calls-an-expired-range-a-wrong-call.md)
- [`cat` and `replay` printed events from outside the bound](cat-misplaces-a-cut-that-the-log-lacks-part-of.md)
- [`cat` and `replay` hid a gap that `--since` fell in](cat-since-inside-gap-is-silent.md)
- [`cat` and `replay` answered for another replica's unflushed position](cat-until-answers-past-what-is-saved.md)
- [A named pair or a page got a verdict across a gap that a check followed](check-after-a-gap-makes-a-lineage-whole.md)
- [`--check-fix` accepted a reducer that drops one event of an `order` split](check-fix-accepts-dropping-one-event.md)
- [`--check-fix` passed the faulty reducer if an older split had healed](check-fix-ignores-lasting-split.md)
- [A step of the clock before a seal named a skip](clock-step-before-a-seal-names-a-skip.md)
- [One early record with a fast clock hid a split from `--until TIME`](clock-step-hides-split-from-until.md)
- [`compare` said `differs` of a sound room, if the candidate read a further key](compare-convicts-on-a-key-that-it-lacked.md)
- [`compare` named a later event as the first, past ones that it couldn't replay](compare-names-a-later-event-past-unknown-ones.md)
- [`compare` refused an ignored repeat after a load with only a hash](compare-refuses-an-ignored-repeat-after-a-hash-only-load.md)
- [`compare` saw another outcome, and said `reproduced`](compare-sees-another-outcome-and-says-reproduced.md)
- [`record` said nothing of a new log that it left open for having only members](complete-input-leaves-an-empty-replica-open.md)
- [`record --complete` withheld a snapshot's place while its input was open](complete-input-never-tells-a-snapshots-place.md)
- [The manual's deploy gate passed a candidate that throws](deploy-gate-passes-a-candidate-that-throws.md)
- [The manual's deploy gate passed when `compare` had read nothing](deploy-gate-passes-with-nothing-compared.md)
- [After an old gap, `diff` showed a false difference](diff-after-gap-shows-false-difference.md)
- [`diff`, `state` and `show` answered from the unflushed window](diff-and-show-answer-from-unflushed-window.md)
- [`diff --at` showed a difference where a parent came late](diff-at-a-late-parent-shows-a-false-difference.md)
- [`diff` and `state --at` failed on a cut that straddled a restart](diff-fails-across-a-move.md)
- [`diff` withheld a drifted key that an event had found, if its earlier write wasn't in the log](diff-hides-a-drifted-key-that-an-event-found.md)
- [`diff` missed a repeat at its cut, if the replica later restarted or moved](diff-misses-a-repeat-at-its-cut-before-a-restart.md)
- [On an export, `diff` and `state` answered for a time past its end](diff-on-an-export-answers-past-its-end.md)
- [A drift was in neither half of a time](drift-falls-between-until-and-since-after-a-resync.md)
- [An event that the bad build dropped was `reproduced`, and never rebuilt](dropped-event-is-reproduced.md)
- [`dump` called lost records unavailable](dump-calls-lost-records-unavailable.md)
- [A log whose only new record was a broken line stayed closed](end-after-a-broken-line-leaves-a-log-closed.md)
- [Unequal exact decimals agreed if both looked like prints of one double](exact-decimals-that-look-printed-agree.md)
- [`--exhaustive` replayed 10 events of 100 after a handover](exhaustive-stops-at-a-handover.md)
- [An export that expiry overtook left a file that refused](expiry-during-export-leaves-a-file-that-refuses.md)
- [An export agreed on a `--since` position from before a rollback](export-agrees-on-a-since-before-a-rollback.md)
- [An export agreed on a time past its end](export-agrees-past-its-end.md)
- [An export agreed where its source refused for an unheard recorder](export-agrees-where-the-roll-call-refuses.md)
- [A bounded export can answer where its source refuses](export-answers-where-its-source-refuses.md)
- [An export with `--until` names a skip if a joiner's cut claims a late parent](export-drops-the-parent-that-a-joiner-claims.md)
- [An export that a late run overtook dropped the log's end](export-during-a-late-run-agrees-over-a-split.md)
- [An export refused its own range if its `--since` was concurrent with its `--until`](export-lacks-a-since-that-is-concurrent-with-its-until.md)
- [An export of closed logs agreed about a time after the export](export-of-an-unloaded-room-agrees-past-its-end.md)
- [An export refused its own range beside a closed log and a slow clock](export-refuses-its-own-range-if-a-replica-has-moved.md)
- [A file from `export --since`, asked about two replicas, agreed where its source didn't](export-since-agrees-on-two-replicas-where-its-source-does-not.md)
- [A file from `export --since` agreed over a drift if a log had a later gap](export-since-agrees-over-a-drift-if-a-log-has-a-later-gap.md)
- [A file from `export --since` agreed without the wrong replica](export-since-agrees-without-wrong-replica.md)
- [`export --since` left out a later joiner's restore](export-since-drops-a-later-restore.md)
- [`export --since TIME` dropped the peer's record of the culprit](export-since-drops-the-peers-record-of-the-culprit.md)
- [`export --since` left out a whole state's last snapshot](export-since-drops-the-snapshot-of-a-whole-state.md)
- [A file from `export --since` refused a room with a replica that was behind the bound](export-since-refuses-a-room-with-a-replica-that-is-behind.md)
- [An export called a time past its end a wrong call](export-takes-a-time-past-its-end-for-reversed-bounds.md)
- [A file from `export --until` named a skip that its source refused to judge](export-until-blames-a-skip-that-its-source-refuses.md)
- [A file from `export --until` called a lasting split healed](export-until-calls-lasting-split-healed.md)
- [`export --until` left out a snapshot's check](export-until-drops-snapshot-source.md)
- [`export --until` left out what was applied again after a rollback](export-until-leaves-out-rollback.md)
- [`export --since` copied the whole history if its `--until` was still to come](export-with-an-until-still-to-come-copies-the-whole-history.md)
- [An export that lacked the reducer agreed where its source refused](export-without-the-reducer-agrees-where-its-source-refuses.md)
- [A fetched key was replayed with sorted fields](fetched-key-loses-its-order-of-fields.md)
- [`bisect --hash` said "behind" of a replica that had applied the event and lost the write](hash-query-agrees-over-a-drift-that-undid-the-last-write.md)
- [`--hash` calls a late parent skipped](hash-query-calls-a-late-parent-skipped.md)
- [`bisect --hash` exited 2 on a drift if the healthy replica moved after the page](hash-query-errors-on-a-drift-if-the-healthy-replica-moved-later.md)
- [A `--hash` query exited 2 while nodes expired unevenly](hash-query-errors-when-nodes-expire-unevenly.md)
- [`bisect --hash` said "behind" while the faulty record was unflushed](hash-query-says-behind-while-the-split-is-unflushed.md)
- [A repeat of a saved line closes a log whose last line was torn](higher-repeat-closes-a-log-whose-last-line-was-torn.md)
- [`bisect --html` exits 2 once a third replica's record of the culprit has expired](html-exits-2-when-a-witness-has-expired.md)
- [An idle range agreed once its wrong replica had left](idle-range-agrees-after-the-wrong-replica-leaves.md)
- [`bisect --since --until` agreed on an idle range, if the wrong replica moved later](idle-range-agrees-after-the-wrong-replica-moves.md)
- [A lagging hash at the end of a sealed log, or of a file's `--until`, was only `behind`](lagging-hash-at-an-unknown-end-is-called-behind.md)
- [A few thousand events of 1 MB were all held at once](large-events-read-by-count-kill-bisect-and-sweeper.md)
- [An erased room spoilt a file's other rooms for good](late-refusal-spoils-a-complete-inputs-other-rooms.md)
- [A late tail moved a page's hash to another state](late-tail-moves-a-pages-hash-to-another-state.md)
- [A server's death after the page refused `bisect --hash`](later-records-refuse-a-page-with-an-unshown-drift.md)
- [`--live` headlined a plain agreement while a running replica lacked an event](live-headlines-a-plain-agreement-over-a-lack.md)
- [A log that began in a running room was misread](log-begun-in-running-room-misread.md)
- [A `misapplied` event was in neither half of a time](misapplied-falls-between-until-and-since.md)
- [A healthy room is refused if a replica moved with a late parent at the edge of retention](move-with-an-expired-late-parent-is-refused.md)
- [A named pair blames a replica that moved while a parent was late](named-pair-blames-a-replica-that-moved-with-a-late-parent.md)
- [A named pair's split passed for healed after a restart and a move with no `from`](named-pair-calls-a-split-healed-after-a-restart-and-a-move.md)
- [A named replica's fault passed for healed once it had moved](named-replica-that-has-moved-passes-for-healed.md)
- [Naming two replicas turns a refusal as `earlier` into `agree`](naming-two-replicas-turns-earlier-into-agree.md)
- [A refusal had no lead when two logs broke off together](no-lead-when-two-logs-break-together.md)
- [A denied or erased room stopped a file's other rooms](one-denied-or-erased-room-stops-a-files-other-rooms.md)
- [One heir that gets a lost event excuses two replicas that skipped it](one-heir-excuses-two-replicas-that-skipped.md)
- [A padded event id blames a sound replica](padded-event-id-blames-a-sound-replica.md)
- [A page and `--until` agree over a member's skip that a joiner made up](page-agrees-over-a-skip-that-a-joiner-made-up.md)
- [Page agrees when its hash recurs in the unflushed window](page-agrees-when-its-hash-recurs-in-the-unflushed-window.md)
- [Two true hashes of a healthy late log named a `drift`](page-from-before-a-late-logs-first-check-blames-a-healthy-replica.md)
- [After a drift, a replica's true state hash was not found](page-hash-not-found-after-healed-drift.md)
- [A state hash with two drifts isn't found](page-hash-with-two-drifts-is-not-found.md)
- [A page named a skip that rested on a gap](page-names-a-late-parent-across-a-known-gap.md)
- [The two hashes of a drift were an error once the peer had loaded the drifted snapshot](page-of-a-drift-exits-2-once-the-peer-has-resynced.md)
- [The page of a mere lag is blamed on a drift that came much later](page-of-a-lag-is-blamed-on-a-later-drift.md)
- [Two hashes of replicas that had drifted alike named one of them](page-of-states-that-drifted-alike-blames-one.md)
- [A position past a closed log's end had three exit codes](position-past-a-closed-log.md)
- [Alerts carried the reducer's command](posts-quote-the-reducers-command.md)
- [A replica's predecessor passes for its successor](predecessor-passes-for-a-successor.md)
- [`--quick` named a drift from before `--since`](quick-names-a-drift-that-an-event-before-since-found.md)
- [`--quick --since` names a split from before the range](quick-names-a-split-from-before-since.md)
- [With a reducer that has two outcomes, `compare`, `rebuild` and `replay` answered by luck](readers-answer-by-luck.md)
- [`rebuild` applied a redelivery from before the capture](rebuild-applies-a-redelivery-from-before-the-capture.md)
- [`rebuild` began at a changed load with no source, past recorded damage](rebuild-begins-at-a-changed-load.md)
- [`rebuild` claimed an event that its lineage had skipped](rebuild-claims-a-skipped-event.md)
- [`rebuild` counts a replica and its new name as two, and prints a garbled state](rebuild-counts-one-replica-twice.md)
- [In a Redux room with a `Date`, `rebuild` dropped the keys that the fix creates](rebuild-drops-a-key-that-a-guess-creates.md)
- [`rebuild` dropped a whole state's migration with no note](rebuild-drops-a-migration-with-no-note.md)
- [`rebuild` kept a drift, if the log opened with a hash](rebuild-keeps-a-drift-after-a-hash.md)
- [`rebuild` kept a garbled payload](rebuild-keeps-a-garbled-payload.md)
- [`rebuild` kept a Yjs drift or a spoilt load that came before the first event](rebuild-keeps-a-whole-states-early-drift.md)
- [`rebuild` of a bounded export kept the damage](rebuild-of-a-bounded-export-keeps-the-damage.md)
- [`rebuild` went past a throw in a whole state](rebuild-passes-over-a-throw-in-a-whole-state.md)
- [After expiry, `rebuild` of a whole state passed over a wrong event that was still saved](rebuild-passes-over-saved-events-after-expiry.md)
- [`rebuild` refused a log that opened with a check](rebuild-refuses-a-log-that-opens-with-a-check.md)
- [`rebuild` refused an event that creates a key](rebuild-refuses-a-new-key.md)
- [`rebuild --since` took a spoilt load after that time as sound](rebuild-since-trusts-a-spoilt-load.md)
- [`rebuild --since` undid an earlier mend](rebuild-since-undoes-an-earlier-mend.md)
- [`rebuild` takes a payload that an unheard peer may contradict](rebuild-takes-a-payload-that-an-unheard-peer-may-contradict.md)
- [`rebuild` took the earlier of two unequal openings](rebuild-takes-the-earlier-of-two-unequal-openings.md)
- [`rebuild` trusted a snapshot whose bad source had expired](rebuild-trusts-a-snapshot-whose-source-has-expired.md)
- [`rebuild` trusts the damaged replica's order of members](rebuild-trusts-the-damaged-order-of-members.md)
- [`record` and `dump --run` printed controls as they were](record-and-dump-print-raw-controls.md)
- [`record` died of SIGPIPE when its host went](record-dies-of-sigpipe-with-its-host.md)
- [SIGQUIT killed `record`](record-dies-on-hocuspocus-sigquit.md)
- [A live `record` with no `end` line left a reloaded replica's log closed](record-stopped-after-members-closes-the-log.md)
- [A Go reducer that compares bytes met another escape](reducer-that-compares-bytes-meets-another-escape.md)
- [A reload after a gap made a late parent a skip](reload-after-a-gap-makes-a-late-parent-a-skip.md)
- [`replay` and `cat` differed after a check in a `whole` log](replay-differs-from-cat-after-a-whole-check.md)
- [`replay` forgot a restored key named `*`](replay-forgets-a-restored-key-named-star.md)
- [`replay` gave wrong hashes for a late log that opens with a check](replay-gives-wrong-hashes-if-a-late-log-opens-with-a-check.md)
- [`replay` printed other hashes once a log's start was gone](replay-hashes-differ-between-export-and-source.md)
- [`bisect` exits 2 if a replica stops at the cut that another's restore claims](restore-that-claims-a-late-parent-is-a-last-word.md)
- [`bisect` agreed on bounds in the wrong order, and suggested them](reversed-range-agrees-and-bisect-suggests-one.md)
- [A restore from before a late parent that it claims is held against the state after it](rollback-to-before-a-claimed-parent-blames-a-healthy-replica.md)
- [Decimals that the recorder rounded were rebuilt wrongly](rounded-decimals-are-rebuilt-wrongly.md)
- [A rounded input convicted a sound replica](rounded-input-convicts-a-sound-replica.md)
- [Rounding made additions fail to commute](rounding-makes-additions-fail-to-commute.md)
- [A seal drops a snapshot's `from`](seal-drops-a-snapshots-from.md)
- [Seal turns a lost tail into agree or a later culprit](seal-turns-a-lost-tail-into-agree-or-a-later-culprit.md)
- [A seal makes a skip of a parent that was on its way](sealed-log-with-a-parent-in-flight-is-called-skipped.md)
- [A second `end` line closed a log that had lost its last line](second-end-line-closes-a-log-in-doubt.md)
- [`show` says that a replica has from a snapshot what its cut only claims](show-takes-a-claimed-event-for-inherited.md)
- [`--since` just after a gap began at the gap's start](since-after-a-gap-begins-too-early.md)
- [`--since` agreed if a resync had ended the difference](since-agrees-if-a-resync-ended-the-difference.md)
- [`--since REPLICA:POS` took a later joiner's bad restore for older](since-position-hides-later-bad-restore.md)
- [After expiry, `--since` on a log that began late was refused wherever it lay](since-position-on-a-late-log-is-refused-as-expired.md)
- [`--since REPLICA:POS` passed over another replica's gap](since-position-passes-over-gap-in-range.md)
- [A split was in neither half of a bound before which no event was shared](split-after-a-disjoint-start-is-in-neither-half.md)
- [A split that straddled a bound was in neither half](split-falls-between-since-and-until.md)
- [A spoiled move with no `from` makes a skip of a late parent](spoiled-move-makes-a-late-parent-a-skip.md)
- [`state` and `diff` exit 0 on keys that a check disproves](state-and-diff-exit-0-on-keys-that-a-check-disproves.md)
- [`state --at` and `diff --at` on an `export --until` answered for another cut](state-and-diff-on-an-export-answer-for-another-cut.md)
- [`state` and `replay` take a late log for whole if its first event has no parents](state-and-replay-take-a-late-log-for-whole.md)
- [`state` and `diff` blamed expiry for a log that opens with a hash-only restore](state-blames-expiry-for-a-hash-only-opening-restore.md)
- [`state` blamed the reducer where a whole state had no snapshot](state-blames-the-reducer-for-a-missing-snapshot.md)
- [`state` printed a `whole` log's hash as its state](state-prints-the-hash-as-a-whole-logs-state.md)
- [`state` takes time by the square of a room's gaps](state-takes-time-by-the-square-of-the-gaps.md)
- [A suggested `diff` at a time can show no key](suggested-diff-at-a-time-shows-no-key.md)
- [`bisect` suggested a `diff` that could not show its split](suggested-diff-cannot-reach-the-cut.md)
- [The suggested `diff` compared a replica that had been repaired](suggested-diff-compares-the-repaired-replica.md)
- [`bisect` suggested a `diff` that could show nothing](suggested-diff-shows-nothing.md)
- [A refusal suggests replicas that are refused too](suggested-replicas-are-not-whole.md)
- [The replicas that a refusal suggested as whole were refused too](suggested-replicas-have-an-unplaced-stretch.md)
- [A timestamp among many prices excused a wrong total](timestamp-among-many-prices-excuses-a-wrong-total.md)
- [A room agreed after `record` had dropped a torn line that named it](torn-line-that-names-its-room-leaves-it-agreeing.md)
- [With two hashes, `--until` was ignored](two-hashes-ignore-until.md)
- [After two moves, a replica that left with a late parent is named for `skipped`](two-moves-leave-a-late-parents-replica-in-use.md)
- [Two moves with a late parent get the first replica named for a skip](two-moves-with-a-late-parent-blame-the-first-replica.md)
- [Two prints of one double convicted a replica](two-prints-of-a-double-convict-a-replica.md)
- [`--until` left out a repeat at its cut](until-a-cut-leaves-out-the-repeat-at-it.md)
- [`--until` agrees over a silent log's repeat](until-agrees-over-a-silent-logs-repeat.md)
- [`--until` blames a skip, though the parent lies in missing records](until-blames-a-skip-on-a-parent-that-is-in-missing-records.md)
- [`--until` called a lasting split healed, if one side moved after the range](until-calls-a-lasting-split-healed-after-a-later-move.md)
- [With `--until`, a late parent was named as skipped](until-calls-a-late-parent-skipped.md)
- [Once retention began at a reload, every `--until REPLICA:POS` was refused](until-is-refused-when-retention-begins-at-a-restore.md)
- [`--until` on another replica's position passed over a gap at that very cut](until-passes-over-a-gap-at-its-cut.md)
- [`--until TIME` passed over a gap in which the clock had stepped back](until-passes-over-a-gap-in-which-the-clock-stepped-back.md)
- [Any `--until` revived a wrong replica that had been replaced](until-revives-a-replica-that-was-replaced.md)
- [`--until TIME` names a skip before a move with no `from` and a late parent](until-time-blames-a-move-with-no-from.md)
- [A whole float was replayed as an int](whole-float-is-replayed-as-an-int.md)
- [A Yjs document was asked for no check once `record` had restarted](yjs-is-asked-no-check-after-record-restarts.md)
- [A zero lost its sign in a replay](zero-loses-its-sign-in-a-replay.md)

## Fixed, tested in `internal/cluster/client`

- [A reply that came too late settled a restart](late-reply-settles-a-restart.md)

## Fixed, tested in `internal/cluster/launch`

- [`admin` exited 2 after a change that had succeeded](admin-fails-after-a-change-that-succeeded.md)
- [Alerts are lost if both sides restart in an outage](alerts-are-lost-if-both-sides-restart-in-an-outage.md)
- [An alert's command is refused, or names another incident](alerts-command-names-another-incident.md)
- [A changed mode passed for an old disk](changed-mode-passes-for-an-old-disk.md)
- [An enforced mode passed for an old disk](enforced-mode-passes-for-an-old-disk.md)
- [A reader that had been stopped was refused with all nodes up](frozen-reader-is-refused-with-all-nodes-up.md)
- [A full node was cut off by any new map](full-node-is-cut-off-by-any-new-map.md)
- [One room in which a Go reducer overflows its stack kills every sweeper in turn](go-reducer-overflow-kills-every-sweeper.md)
- [A Go reducer's sweeper can replay nothing if a flag comes before `sweeper`](go-sweeper-with-flags-first-fails-every-room.md)
- [An interrupted `admin add` stopped a cluster of one for good](interrupted-add-to-one-node-stops-the-cluster-for-good.md)
- [`admin issue` deleted the file of a credential that it had listed](issue-deletes-a-decided-credential.md)
- [A killed `admin issue` left an unlisted credential](killed-issue-leaves-an-unlisted-credential.md)
- [If a room's nodes were killed just after a post, the split was posted again](killed-nodes-forget-what-was-posted.md)
- [A lost zone couldn't be replaced after a power cut](lost-zone-cannot-be-replaced-after-a-power-cut.md)
- [A mistyped address in `admin add` stops a cluster of one](mistyped-second-node-stops-a-cluster-of-one.md)
- [A removed node exited 2 at each later start](removed-node-exits-2-at-each-later-start.md)
- [A folder that was put back over itself passed for the same disk](restore-in-place-passes-for-the-same-disk.md)
- [A rollback of only the map went unseen](rollback-of-only-the-map-goes-unseen.md)
- [A node whose whole folder was put back hid a saved split](rolled-back-machine-hides-saved-split.md)
- [A running `serve` forgot the new map at each question](running-serve-forgets-the-new-map-at-each-question.md)
- [`serve` quotes the reducer's command from a case](serve-quotes-the-command-in-a-case.md)
- [Sweepers and `serve` quoted the reducer's command](services-quote-the-reducers-command.md)
- [`admin set` shortened the retention with no `--delete-older`](set-retention-shortens-without-flag.md)
- [Status called all nodes down for an ended credential](status-calls-all-nodes-down-for-an-ended-credential.md)
- [`verify --local` exited 2 on a damaged catalog](verify-exits-2-on-a-damaged-catalog.md)
- [Verify passed an empty node](verify-passes-a-node-that-holds-nothing.md)
- [`verify` passed a node that lacked its copies](verify-passes-a-node-that-lacks-copies.md)
- [Verify skipped added nodes](verify-skips-nodes-added-since-its-file.md)

## Fixed, tested in `internal/cluster/membership`

- [An absent node's brief return undid its healing](absent-nodes-brief-return-undoes-the-healing.md)
- [Commands that changed nothing could use up the ballots](ballots-run-out-under-one-map.md)
- [A drain never ended beside a dead fourth zone](drain-never-ends-beside-a-dead-fourth-zone.md)
- [`admin drain` said drained of a node that had been made active](drain-says-drained-after-activate.md)
- [A drained cluster of three couldn't drop a lost node](drained-cluster-cannot-drop-lost-node.md)
- [A drained node was no spare after a removal](drained-node-is-no-spare-after-a-removal.md)
- [An abandoned addition stops a cluster beside a drained node](drained-node-lets-an-abandoned-add-stop-the-cluster.md)
- [A drained node that was off counted as a failure](drained-node-that-is-off-counts-as-a-failure.md)
- [A dropped mark let a recorder vouch for lost records](dropped-loss-mark-lets-a-recorder-vouch-for-lost-records.md)
- [An emptied node that filled up while it refilled made `admin add` wait for ever](emptied-node-that-fills-up-blocks-add-and-drain.md)
- [An emptied node voted a staying peer's map away](emptied-node-votes-a-staying-peers-map-away.md)
- [Far homes kept a drain from ending](far-homes-keep-a-drain-from-ending.md)
- [A full node made `admin drain` and `admin add` wait for ever](full-node-blocks-drain-and-add.md)
- [A healed small cluster refused after a second failure](healed-small-cluster-refuses-after-a-second-failure.md)
- [A healer completed an abandoned removal](healer-completes-an-abandoned-removal.md)
- [Healers outbid each other for ever](healers-outbid-each-other-for-ever.md)
- [Turning healing off stranded the absent node](healing-off-strands-the-absent-node.md)
- [An interrupted `add` later stopped the cluster](interrupted-add-later-stops-the-cluster.md)
- [An interrupted change lay in wait](interrupted-change-lies-in-wait-and-stops-healing.md)
- [An interrupted `remove --lost` later dropped a live node](interrupted-removal-later-drops-a-live-node.md)
- [An interrupted removal stopped healing](interrupted-removal-stops-healing.md)
- [An interrupted `replace` later dropped a live node](interrupted-replace-later-drops-a-live-node.md)
- [A longer retention could miss a quorum of an earlier map](longer-retention-misses-an-earlier-maps-quorum.md)
- [A longer retention that overflows the disks wasn't refused](longer-retention-that-overflows-is-not-refused.md)
- [An emptied node voted changes away](node-from-its-secret-votes-changes-away.md)
- [A running node with a dead disk couldn't be removed](node-with-a-dead-disk-cannot-be-removed.md)
- [After a restore of the whole cluster, an old file undid later changes](old-file-undoes-changes-after-a-restore.md)
- [An old loss stopped moves beside a dead zone](old-lost-node-stops-moves-beside-a-dead-zone.md)
- [A paused admin exited 0 for a dropped move](paused-admin-exits-0-for-a-dropped-move.md)
- [Removing a dead node beside a drained one stopped everything](removing-a-dead-node-beside-a-drained-one-stops-everything.md)
- [Removing a lost zone's nodes in order left no quorum](removing-a-lost-zones-nodes-in-order-leaves-no-quorum.md)
- [A change of the map let one zone save alone](removing-a-zones-last-node-lets-one-zone-save-alone.md)
- [Removing the absent node beside a dead one stopped everything](removing-the-absent-node-beside-a-dead-one-stops-everything.md)
- [Revoked credentials outgrew the map](revoked-credentials-outgrow-the-map.md)
- [`status` said that rooms were taken over before they were](status-says-rooms-are-taken-over-before-they-are.md)
- [A third zone was never counted until the next move](third-zone-is-never-counted-until-the-next-move.md)
- [Two additions in a row lost a room's marks](two-adds-in-a-row-lose-a-rooms-marks.md)
- [An undecided change stops healing](undecided-change-stops-healing.md)

## Fixed, tested in `internal/cluster/monitor`

- [The systemd units served metrics to any host](units-serve-metrics-to-any-host.md)

## Fixed, tested in `internal/cluster/wire`

- [A burst of connections stopped all saving for good](connection-burst-stops-all-saving-for-good.md)
- [A silent first name server stopped all connections](first-name-server-down-stops-all-connections.md)
- [`status` called a named node down beside a silent name server](named-node-is-down-beside-a-silent-name-server.md)
- [A revoked credential went on writing](revoked-recorder-behind-a-slow-link-goes-on-writing.md)
- [A silent first name server stopped `admin` and `status`](silent-name-server-stops-admin-and-status.md)
- [Senders on slow links stalled all others](slow-senders-stall-every-other-recorder.md)
- [An old recorder saved in one zone until the upgrade](upgraded-nodes-let-an-old-recorder-save-in-one-zone.md)

## Fixed, tested in `internal/cluster`

- [A drained node and one failure stopped expiry](drained-node-and-one-failure-stop-expiry.md)

## Fixed, tested in `internal/debug/archive`

- [An export was refused for good because a parent was late](export-waits-for-no-late-parent.md)
- [Rot in a large export went unnoticed](rot-in-a-large-export-goes-unnoticed.md)

## Fixed, tested in `internal/debug/ask`

- [`diff` showed a late parent during a restart](diff-shows-a-late-parent-during-a-restart.md)
- [`state` dropped a repeat that was applied](state-drops-a-repeat-that-was-applied.md)

## Fixed, tested in `internal/debug/audit`

- [`rooms` called a room whole after a restore of all nodes](rooms-calls-a-restored-room-whole.md)
- [`verify ROOM` called records missing that expired while it read](verify-calls-expiring-records-missing.md)

## Fixed, tested in `internal/debug/calm`

- [An event of a log that had left raised no doubt where it came later](dismissed-log-leaves-no-doubt.md)
- [An excused log hid a later split of order](excused-log-hides-a-later-order.md)
- [A replica that was behind an ended log wasn't listed](replica-behind-an-ended-log-is-not-listed.md)
- [A room past 1,024 logs never streamed again](room-past-1024-logs-never-streams.md)
- [The stream passed a load of the old state after all replicas had changed alike](stream-passes-a-stale-load-after-a-shared-change.md)

## Fixed, tested in `internal/debug/casefile`

- [A killed sweeper left cases that outlived an erasure](a-killed-sweeper-leaves-temporary-cases.md)
- [`--check-fix` couldn't test the guide's own reducer](check-fix-cant-test-the-guides-own-reducer.md)
- [`--check-fix` passes a reducer that deletes or reads another key](check-fix-passes-a-reducer-that-deletes-or-reads-another-key.md)
- [`--check-fix` passes a reducer that rejects the second event](check-fix-passes-a-reducer-that-rejects-the-second-event.md)
- [`--check-fix` passed a reducer that splits on a new key](check-fix-passes-a-reducer-that-splits-on-a-new-key.md)
- [`--check-fix` passes a reducer whose replay is unknown](check-fix-passes-a-reducer-whose-replay-is-unknown.md)
- [`--check-fix` passed any third outcome of a dispute](check-fix-passes-any-third-outcome.md)
- [`--check-fix` said that the fix works, of code that nobody had changed](check-fix-passes-unchanged-code.md)
- [`--check-fix` rejects the fix of a repeat after a move](check-fix-rejects-the-fix-of-a-repeat-after-a-move.md)
- [`--check-fix` turned down a fix that uses a new key](check-fix-turns-down-a-fix-that-uses-a-new-key.md)
- [`--check-fix` turns down a right fix of a repeat after a load](check-fix-turns-down-a-right-fix-of-a-repeat-after-a-load.md)
- [`--check-fix` turns down right fixes of whole states](check-fix-turns-down-right-fixes-of-whole-states.md)
- [A fix for the first incident was held to another split](fix-for-the-first-incident-is-held-to-another-split.md)

## Fixed, tested in `internal/debug/expected`

- [`members.*.seen` still paged for each member whose name has a dot](expect-pages-for-a-member-whose-name-has-a-dot.md)
- [`expect` takes a listed path, and matches nothing](expect-takes-a-listed-path-and-matches-nothing.md)

## Fixed, tested in `internal/debug/inspect`

- [After a seal, `diff` and `state` answered across the lost tail](after-a-seal-diff-and-state-answer-across-the-lost-tail.md)
- [`--at` called a joiner's missing source a wrong call](at-calls-a-missing-source-a-wrong-call.md)
- [`cat` stopped at damage that it was the first to find](cat-stops-at-damage-that-it-finds-first.md)
- [`cat --until` refused an idle, live log](cat-until-refuses-idle-live-log.md)
- [A whole state with no hash was ignored, so `state` was wrong and `bisect` agreed](check-with-a-state-and-no-hash-is-ignored.md)
- [`diff --key` cleared whole states that differ](diff-by-key-clears-whole-states-that-differ.md)
- [`diff` missed a skip across a restart](diff-misses-a-skip-across-a-restart.md)
- [`diff` showed a late parent as a difference](diff-shows-a-late-parent-as-a-difference.md)
- [`diff` split a healthy stored room](diff-splits-a-healthy-stored-room.md)
- [`diff` trusted a cascade that had found no key](diff-trusts-a-cascade-that-found-no-key.md)
- [A wholly expired room was "whole", and replayed as empty](expired-room-is-whole-and-replays-as-empty.md)
- [`cat` stopped when expiry overtook it](expiry-during-cat-drops-the-rest.md)
- [`a:3=HASH` depended on the order of the replicas](hash-names-a-replica-that-looks-like-a-position.md)
- [An idle first event refused a diff](idle-first-event-refuses-a-diff.md)
- [A real hash with a wrong position or replica was "nowhere in a history that is whole"](misplaced-hash-is-said-to-be-nowhere.md)
- [After a drift of 11 keys, a true hash was called a wrong call](page-after-a-drift-of-11-keys-is-called-a-wrong-call.md)
- [The true hash of a late log was called a wrong call](page-of-a-late-log-is-called-a-wrong-call.md)
- [A hash that recurs moves a page to a later state](recurring-hash-moves-a-page-to-a-later-state.md)
- [`show` hides the repeat of a duplicate](show-hides-the-repeat-of-a-duplicate.md)
- [`show` said "not applied" of an event that it couldn't see](show-says-not-applied-of-an-event-that-it-cant-see.md)
- [A range in the unflushed window printed nothing, with exit 0](since-inside-the-unflushed-window-prints-nothing.md)
- [`state` and `diff` missed a key that an event only read](state-and-diff-miss-a-drifted-key-that-an-event-only-read.md)
- [`state` left out a stored key](state-leaves-out-a-stored-key.md)
- [A refusal named only part of an unsaved tail that vanished under it](vanished-tail-is-named-in-part.md)

## Fixed, tested in `internal/debug/jsondiff`

- [A drift deep in a value took minutes](drift-deep-in-a-value-takes-minutes-and-blocks-serve.md)
- [Masking made different strings equal](masking-makes-different-strings-equal.md)

## Fixed, tested in `internal/debug/lineage`

- [A link that was stored behind a gap is taken for a restore](link-behind-a-gap-is-taken-for-a-restore.md)

## Fixed, tested in `internal/debug/listing`

- [A late rejection put values of the state in alerts](late-rejection-puts-state-values-in-alerts.md)

## Fixed, tested in `internal/debug/marks`

- [Each visit wrote every log of the past, and wrote up every old split](each-visit-writes-every-log-and-every-old-split.md)
- [Marks made by the old rules outlived the upgrade](marks-of-the-old-rules-outlive-the-upgrade.md)
- [An earlier release's marks kept answers that the next had mended](old-sweepers-marks-keep-the-old-answer.md)

## Fixed, tested in `internal/debug/pass`

- [A landing could lose a lane's last match](landing-loses-a-lanes-last-match.md)
- [Lanes that read at the same time wrote to one list](lanes-race-on-ignored-events.md)

## Fixed, tested in `internal/debug/render`

- [The readers took a log's start for a difference](readers-take-a-logs-start-for-a-difference.md)

## Fixed, tested in `internal/debug/replay`

- [`diff` showed a difference that rounding had made](diff-shows-a-difference-that-rounding-made.md)
- [A held state was replayed past a rejected event](held-states-past-a-rejected-event.md)
- [The order of fields hid an order split](order-of-fields-hides-an-order-split.md)
- [The loader of a whole state was blamed because its snapshot was sorted](sorted-snapshot-blames-the-loader-of-a-whole-state.md)
- [`state` applied an ignored repeat to hidden fields](state-applies-an-ignored-repeat-to-hidden-fields.md)
- [`state` failed after an ignored repeat of a whole state](state-fails-after-an-ignored-repeat-of-a-whole-state.md)
- [A sum over an object's fields got a healthy replica blamed](sum-of-fields-still-blames-a-healthy-replica.md)
- [A wrong reducer cost eight times the calls](wrong-reducer-costs-eight-times-the-calls.md)

## Fixed, tested in `internal/debug/roster`

- [An idle pair keeps the alert of a replica that has left](idle-pair-keeps-a-departed-replicas-alert.md)

## Fixed, tested in `internal/debug/rulebook`

- [After a restore, sweepers kept an expectation that nobody could list or withdraw](sweeper-keeps-an-expectation-that-a-restore-lost.md)

## Fixed, tested in `internal/debug/scope`

- [A roll call was reused at a wider reach](roll-call-is-reused-at-a-wider-reach.md)

## Fixed, tested in `internal/debug/serve`

- [A button led to another refusal](a-button-leads-to-another-refusal.md)
- [The saved address of two hashes named a later event](a-saved-address-names-a-later-event.md)
- [A saved address with `around` changed its event when later records arrived](address-with-around-changes-its-event.md)
- [The command for a name with a NUL asked about another room](command-for-a-name-with-nul-asks-about-another-room.md)
- [`serve`'s diff dropped the keys that `diff` prints](diff-page-drops-the-keys-that-diff-prints.md)
- [For one missing list item, `serve` listed 100 paths of sound items](diff-page-lists-sound-items-by-index.md)
- ["The keys that still differ" showed an old cut as the present](diff-page-shows-an-old-cut-as-the-present.md)
- [Eight readers took `serve` past its memory](eight-readers-of-one-report-take-serve-past-its-memory.md)
- [The masked list showed names that the report masks](masked-list-shows-names-that-the-report-masks.md)
- [A masked report showed the values of a hash's other place](masked-report-shows-values-of-a-hashs-other-place.md)
- [Masking would have shown any new field](masking-shows-a-new-field.md)
- [`--mask-values` shows users' names that are a map's keys](masking-shows-names-that-are-a-maps-keys.md)
- [A page's case named another culprit than the page](pages-case-names-another-culprit.md)
- [`serve`'s pages miscounted, and refused their own times](pages-miscount-and-mislead.md)
- [A pinned address died when a late run arrived](pinned-address-dies-when-a-late-run-arrives.md)
- [In an outage, "Download the case" said that there is no culprit](refusals-case-says-no-culprit.md)
- [A second sign-in got a bare 405](second-sign-in-gets-a-bare-405.md)
- [`serve` logged an export that was denied](serve-logs-an-export-that-was-denied.md)
- [`serve` turned away most of a storm of questions](serve-turns-away-a-storm-of-questions.md)
- [A token file with a byte order mark locked everyone out](token-file-with-a-byte-order-mark-locks-everyone-out.md)

## Fixed, tested in `internal/debug/sweep`

- [A kept report called a healed split today's difference](a-kept-report-calls-a-healed-split-todays-difference.md)
- [A post that is too large for its receiver is retried whole for ever](a-large-group-is-never-posted.md)
- [Alertmanager drops alerts past its limit, and the sweeper takes them for posted](alertmanager-drops-alerts-past-its-limit.md)
- [Alertmanager takes a later split on the same event for the first](alertmanager-takes-a-later-split-for-the-first.md)
- [An alert's command stopped proving its drift](alerts-command-fails-once-an-event-finds-the-drifts-key.md)
- [Alerts lapsed in a long outage of most nodes](alerts-lapse-in-a-long-outage.md)
- [An alert's group listed nothing once a drift's key showed](an-alerts-group-lists-nothing-once-a-drifts-key-shows.md)
- [Backlogs and proofs held up other rooms' alarms](backlogs-and-proofs-hold-up-alarms.md)
- [A large post was retried whole after a 400](big-group-is-never-posted-after-a-400.md)
- [A minute of 403 shattered one page into dozens](brief-4xx-shatters-one-page-into-many.md)
- [A busy reducer was taken for hung](busy-reducer-is-taken-for-hung.md)
- [A room that has just grown busy can wait four more seconds for its sweep](busy-room-is-taken-for-quiet.md)
- [A crashing sweeper held up the healthy one's posts](crash-looping-sweeper-holds-up-the-healthy-ones-posts.md)
- [A cut-off sweeper fired resolved alerts again](cut-off-sweeper-fires-resolved-alerts-again.md)
- [One drift is posted again each time a healthy replica joins](drift-is-posted-again-as-replicas-join.md)
- [An event in flight paged beside an expected split](event-in-flight-pages-beside-an-expected-split.md)
- [An expectation destroyed an incident that had paged and been kept](expect-destroys-a-kept-incident.md)
- [`expect --path '*'` hid every drift of a whole state](expect-hides-drifts-of-whole-states.md)
- [The expectation for a mend hid a real drift that followed it](expected-mend-hides-a-later-drift.md)
- [The expectation for a mend hid the faults of a replica that had missed the load](expected-mend-hides-faults-of-a-replica-that-missed-it.md)
- [An expected split hid a real fault that healed between two listings](expected-split-masks-a-fault-that-heals.md)
- [A failing reducer freezes a listed split](failing-reducer-freezes-a-listed-split.md)
- [A sweeper that can't reach two of five nodes keeps its rooms, and their splits are never listed or posted](half-cut-sweeper-keeps-rooms.md)
- [A healed split paged again by the Prometheus rule](healed-split-pages-again-by-the-rule.md)
- [An HTTPS webhook was retried on a dead connection](https-webhook-keeps-a-dead-connection.md)
- [Lasting splits got no alert after a change of format](lasting-splits-get-no-alert-after-a-move-to-alertmanager.md)
- [Late parents keep an ended alert firing](late-parents-keep-an-ended-alert-firing.md)
- [A drift is posted again when a late tail moves its record](late-tail-posts-a-drift-again.md)
- [The list hid that nothing new could be saved](list-hides-that-nothing-new-can-be-saved.md)
- [While most nodes were down, the list only counted its failing rooms](list-only-counts-failing-rooms-while-most-nodes-are-down.md)
- [A check that listed the state paged a drift again](listing-check-pages-a-drift-again.md)
- [A longer retention revived an expired incident](longer-retention-revives-an-expired-incident.md)
- [Loading a rebuilt state paged, though its label was expected at `*`](mend-pages-beside-an-expected-split.md)
- [A narrower credential paged for every listed split again](narrower-credential-pages-all-again.md)
- [A new drift is never posted if the room once had a drift at the same position, on any replica](new-drift-is-never-posted-after-an-old-one.md)
- [A new drift passed for an expired one](new-drift-passes-for-an-expired-one.md)
- [A new prefix pages again by the rule](new-prefix-pages-again-by-the-rule.md)
- [No alert is repeated while its room is swept again](no-alert-is-repeated-while-its-room-is-swept-again.md)
- [After one answer of 413, every later group is posted split by split](one-413-breaks-up-every-later-group.md)
- [A new build's own bug paged nobody if it healed behind an expected split](own-bug-of-a-build-heals-unposted.md)
- [A suspect that pages is listed only as expected](paged-suspect-is-listed-only-as-expected.md)
- [After a sweeper's pause, `splits` goes on listing entries that are no longer true](paused-sweeper-leaves-stale-entries.md)
- [A redelivery that mends one replica and splits another is never posted](redelivery-after-a-skip-splits-a-peer-unposted.md)
- [A sweeper that stops drops the posts of splits that have left a full list](restart-drops-the-posts-that-left-a-full-list.md)
- [A restart lost the end of a settled alert](restart-loses-the-end-of-a-settled-alert.md)
- [A restart lost the end of a withdrawn alert](restart-loses-the-end-of-a-withdrawn-alert.md)
- [Restarted nodes showed live incidents as past](restarted-nodes-show-live-incidents-as-past.md)
- [A resync after a gap drops an unposted skip](resync-after-a-gap-drops-an-unposted-skip.md)
- [A room that had once been listed never returned to the stream](room-that-was-once-listed-never-returns-to-the-stream.md)
- [A room that is repaired, and splits again on the same event, is never posted](same-event-splits-again-and-is-never-posted.md)
- [Among many rooms, a skip on a live replica is listed up to 45 s late](skip-among-many-rooms-is-listed-late.md)
- [A slow clock listed a prompt replica as behind](slow-clock-lists-a-prompt-replica-as-behind.md)
- [A slow replica was never listed as behind](slow-replica-is-never-listed-as-behind.md)
- [Five small faults of lists, posts and `serve`](small-leaks-in-lists-posts-and-serve.md)
- [A split never healed where the reducer failed](split-never-heals-where-the-reducer-fails.md)
- [A split that healed in seconds notified nobody](split-that-heals-in-seconds-notifies-nobody.md)
- [`splits --prefix` overlooked that prefix's sweeper](splits-by-prefix-overlooks-that-prefixs-sweeper.md)
- [After a sweeper's restart and then the nodes', `splits` listed nothing](splits-is-empty-after-a-sweepers-and-the-nodes-restart.md)
- [After a sweeper's pause, the entries of a stand-in that has left stay listed](stale-entries-if-the-stand-in-has-left.md)
- [A stopped tenant's sweeper's report stayed listed](stopped-tenants-report-stays-listed.md)
- [A suspect's group matches nothing](suspects-group-matches-nothing.md)
- [A mistake in a webhook template passes the start, and then no split is ever posted](template-mistake-stops-every-post.md)
- [A tenant's broken sweeper took splits off the list](tenants-broken-sweeper-takes-splits-off-the-list.md)
- [A tenant's sweeper swallowed on-call's pages](tenants-sweeper-swallows-the-other-webhooks-pages.md)
- [Two dead nodes of five let alerts lapse](two-dead-nodes-of-five-let-alerts-lapse.md)
- [Two sweepers drop their alerts in an outage](two-sweepers-drop-their-alerts-in-an-outage.md)
- [A split that left the list unposted was never posted](unposted-split-is-dropped-when-it-leaves-the-list.md)
- [An upgrade resolves the alerts of lasting skips](upgrade-resolves-lasting-skips.md)
- [Withdrawing an expectation made a lasting fault look expired](withdrawal-makes-a-live-fault-look-expired.md)
- [A wrong reducer hid a content split](wrong-reducer-hides-a-content-split.md)
- [One bad Yjs snapshot is listed as two splits](yjs-bad-snapshot-is-listed-twice.md)

## Fixed, tested in `internal/debug/timeline`

- [With large values, a reader's memory grew with the history](values-not-counted-in-cache-memory-grows-with-history.md)

## Fixed, tested in `internal/debug/verdict`

- [A cascade over a damaged key hid a second fault](a-cascade-hides-a-second-fault.md)
- [A cold key's drift was said to last on a side that was only guessed](a-cold-drift-lasts-on-a-guessed-side.md)
- [A replica that is loading revives an old split, which hides today's](a-loading-replica-revives-an-old-split.md)
- [A narrowed answer passed for the whole room's](a-narrowed-answer-passes-for-the-whole.md)
- [A sound snapshot from the same position convicted a loader](a-sound-twin-convicts-a-loader.md)
- [A third replica's gap kept an arrived skip unsettled](a-third-replicas-gap-keeps-an-arrived-skip-unsettled.md)
- [A resync from the drifted replica brought agreement](agree-after-a-resync-from-the-drifted-replica.md)
- [`agree` passed over an event that can't be replayed](agree-passes-over-an-event-that-cannot-be-replayed.md)
- [An answer depends on the order in which incidents closed](answer-depends-on-the-order-of-incidents.md)
- [A skip whose event had arrived stayed listed for 90 days](arrived-parent-stays-listed-for-90-days.md)
- [With a lossy load, the writer is blamed](automerge-lossy-load-blames-the-writer.md)
- [A second replica's bad opening snapshot makes each query replay the first one's log](bad-first-snapshot-replays-the-whole-lone-log.md)
- [A bad snapshot is refused as `earlier` in a room that had state](bad-hash-only-snapshot-is-refused-as-earlier-in-a-room-that-had-state.md)
- [After a spoilt load had healed, the sweeper listed no later skip](bad-load-with-own-hashes-hides-later-splits.md)
- [A bad restart after a skip is refused as `earlier`](bad-restart-after-a-skip-is-refused-as-earlier.md)
- [A bad restart is refused as `earlier` in a room that is older than its logs](bad-restart-is-refused-as-earlier-in-any-older-room.md)
- [A bad restore of many keys takes quadratic time](bad-restore-of-many-keys-takes-quadratic-time.md)
- [A bad last restore with no hash got `agree`](bad-restore-with-no-hash-still-agrees.md)
- [`bisect` blamed the sound replica, if the reducer read a key that no record listed](bisect-convicts-on-a-key-that-it-lacked.md)
- [Of a burst of incidents in one room, only the listed ones are posted](burst-of-incidents-is-posted-only-in-part.md)
- [A busy room agreed over a spoiled reload](busy-room-agrees-over-a-spoiled-reload.md)
- [A busy room agreed over the check that showed a drift](busy-room-agrees-over-the-check-that-shows-a-drift.md)
- [An innocent cascade is called `misapplied` after a drift](cascade-after-a-drift-is-called-misapplied.md)
- [A healed drift was named again as a lasting split](check-after-a-cold-drift-is-named-as-a-second-split.md)
- [A check counts again a drift that has healed and expired](check-after-an-expired-healed-drift-pages-equal-replicas.md)
- [A check that shows 13 drifted keys is forgotten](check-that-shows-13-drifted-keys-is-forgotten.md)
- [Two checks at one cut differ, and `bisect` agrees](checks-at-one-cut-differ-and-bisect-agrees.md)
- [Restores did not settle a split that had expired whole](checks-dont-settle-a-split-that-expired-whole.md)
- [A claimed parent that changes nothing when it comes makes a drift](claimed-parent-that-changes-nothing-makes-a-drift.md)
- [A clock decides whether a skip is named](clock-decides-whether-a-skip-is-named.md)
- [A step of the clock turned a late parent into a skip](clock-step-turns-a-late-parent-into-a-skip.md)
- [A log that stayed closed held back its room's sweep](closed-log-holds-back-its-rooms-sweep.md)
- [A replica that had left was listed as behind once it expired](closed-replica-is-listed-as-behind-once-it-expires.md)
- [A replica whose log ends with a `check` and is closed stays listed as behind](closed-replica-stays-listed-as-behind.md)
- [A copy is tied to a source with another `own_hash`](copy-is-tied-to-a-source-with-another-own-hash.md)
- [A crash while a parent is late blames a healthy replica](crash-while-a-parent-is-late-blames-a-healthy-replica.md)
- [Large sequence numbers hang `bisect` and the sweeper](cut-size-overflow-hangs-bisect-and-sweeper.md)
- [A page led with a split whose damage had been deleted](deleted-damage-answers-for-a-later-fault.md)
- [A bad build in 100 large rooms took a sweeper past its memory](deploy-that-spoils-every-key-takes-a-sweeper-past-its-memory.md)
- [A drift long before a late log gives `agree`](drift-70000-events-before-a-late-log-agrees.md)
- [A drift just before the other log begins gives `agree`](drift-before-the-peers-first-record-agrees.md)
- [The drift of a rolled-back build is blamed on the good one](drift-of-a-rolled-back-build-is-blamed-on-the-good-one.md)
- [A drift of nine keys was refused by their names](drift-of-nine-keys-is-refused-by-their-names.md)
- [Two drifts far apart on a busy key cancel](drift-on-hot-key-named-by-replica-name.md)
- [A drift that a check or restore shows ends in exit 2](drift-shown-by-a-first-check-exits-2.md)
- [A dropped event is refused as `reducer`](dropped-event-refused-as-reducer.md)
- [A duplicate gets `agree` if the peer is behind](duplicate-agrees-when-peer-is-behind.md)
- [A snapshot from before a drift keeps it from healing, and so hides today's split](early-snapshot-keeps-an-old-drift-from-healing.md)
- [An empty joiner split a healthy stored room](empty-joiner-splits-a-healthy-stored-room.md)
- [A room's ended logs cost their square](ended-logs-cost-their-square.md)
- [Equal checks didn't settle an unproved split](equal-checks-dont-settle-an-unproved-split.md)
- [Logs that open with equal hashes are said to have differed there](equal-opening-hashes-are-said-to-differ.md)
- [Equal replicas aren't healed after a resync from a hash-only check](equal-replicas-not-healed-after-hash-only-check.md)
- [An event that threw on a replica ended every query](event-that-threw-on-a-replica-ends-every-query.md)
- [Under an expectation, a lasting skip or duplicate was listed as healed](expectation-lists-a-lasting-skip-as-healed.md)
- [A late parent is named as a `duplicate` once the restore that claims it has expired](expired-claim-makes-a-late-parent-a-duplicate.md)
- [A drift that healed and expired refuses for good](expired-healed-drift-refuses-for-good.md)
- [An expired drift of live replicas left every list](expired-yjs-drift-leaves-every-list.md)
- [Expiry during a sweep discards the room's marks](expiry-during-a-sweep-discards-the-marks.md)
- [The export of a quiet room refused an old skip](export-of-a-quiet-room-refuses-an-old-skip.md)
- [An export with `--until` keeps a parent in flight for a skip](export-with-until-names-a-parent-in-flight.md)
- [A failover after a seal makes a skip of a parent that was in flight](failover-after-a-seal-names-a-parent-in-flight.md)
- [A failover from its own later snapshot hides a replica's lasting skip](failover-from-a-later-snapshot-hides-a-lasting-skip.md)
- [After a seal and a failover, `--exhaustive` agrees over a real skip](failover-makes-exhaustive-agree-over-a-paged-skip.md)
- [A peer's fast clock makes an export refuse an old skip](fast-clock-of-a-peer-makes-an-export-refuse-an-old-skip.md)
- [A room that is loaded and unloaded a few hundred times takes `bisect` minutes](few-hundred-unloads-take-bisect-and-sweeper-minutes.md)
- [One server's gaps swamp the sweeper](gaps-swamp-the-sweeper.md)
- [A harmless payload is blamed for what two builds do](harmless-payload-blamed-for-two-builds.md)
- [A dispute that healed after a move is said to last, and hides the split that does](healed-dispute-lasts-after-a-move.md)
- [Healthy late logs with own hashes were refused](healthy-late-logs-with-own-hashes-are-refused.md)
- [Healthy logs begun with a write in flight are refused](healthy-logs-begun-with-a-write-in-flight-are-refused.md)
- [A healthy move kept a content split unhealed](healthy-move-keeps-a-content-split-unhealed.md)
- [A healthy replica whose log opens later is blamed for another's fault](healthy-replicas-blamed-when-their-capture-begins-later.md)
- [A healthy room was refused while a closed log expired](healthy-room-is-refused-while-a-closed-load-expires.md)
- [A healthy room of 300 cards ends in exit 2](healthy-room-of-300-cards-cannot-be-proved.md)
- [A healthy room with hash-only restores gets an `order` culprit](healthy-room-with-hash-only-restores-gets-an-order-culprit.md)
- [A healthy stored room was refused over its check](healthy-stored-room-is-refused-over-its-check.md)
- [A healthy room with a stored state was listed as split](healthy-stored-room-is-split-and-listed.md)
- [An heir's fast clock aged a hole at its seal](heirs-clock-ages-a-hole-at-a-seal.md)
- [After opening restores, no fault on a busy key is named](hot-key-after-opening-restores-gives-no-culprit.md)
- [An idle room of whole states is refused once a log expires](idle-whole-room-is-refused-once-a-log-expires.md)
- [A whole state with no event was never compared](idle-whole-state-is-never-compared.md)
- [A rightly ignored repeat in a late log is called `misapplied`](ignored-repeat-in-late-log-is-called-misapplied.md)
- [An innocent event is named `content` for an `order` split](innocent-event-named-content-for-an-order-split.md)
- [A joiner whose restore is saved before its source's check costs the sweeper its marks](joiner-saved-before-its-source-costs-the-marks.md)
- [A joiner's rebuilt snapshot convicts an old event](joiners-rebuilt-snapshot-convicts-an-old-event.md)
- [A jump took a late event for a repeat](jump-takes-a-late-event-for-a-repeat.md)
- [A key named `*` is taken for a whole state](key-named-star-hides-an-order-split.md)
- [The last check fails a room whose split has healed](last-check-fails-a-healed-split.md)
- [Healed splits push a lasting one out of `splits`, and cancel its post](lasting-split-among-many-healed-is-never-listed.md)
- [A capture that began late agrees over an error that cancels an older one](late-capture-agrees-over-an-error-that-cancels.md)
- [A late capture calls a joiner's late parent a duplicate](late-capture-calls-a-joiners-late-parent-a-duplicate.md)
- [A late capture calls a move's late parent a skip](late-capture-move-with-a-late-parent-is-a-skip.md)
- [A repeat from before capture was blamed on the healthy peer](late-duplicate-blames-the-healthy-peer.md)
- [A stale guess about a snapshot's source overrides a true `from`](late-log-makes-the-swept-lineages-a-circle.md)
- [A late log whose first event has no parent is blamed](late-log-whose-first-event-has-no-parent-is-blamed.md)
- [Late logs agree though their checks differ](late-logs-agree-though-their-checks-differ.md)
- [Late logs outvoted a healthy replica that opened with a restore](late-logs-outvote-a-healthy-loader.md)
- [A late parent hides an expired difference](late-parent-hides-an-expired-difference.md)
- [A parent that comes a second late pages on-call for a split in a healthy room](late-parent-pages-a-false-split.md)
- [A parent that is one second late pages on-call, if the replica's recorder stalls meanwhile](late-parent-pages-when-its-recorder-stalls.md)
- [A parent that comes late, shortly before a close, is posted as skipped](late-parent-then-a-close-posts-a-false-skip.md)
- [A late resync stayed unknown](late-resync-stays-unknown.md)
- [A later event was named where a whole snapshot had expired](later-culprit-where-a-whole-snapshot-has-expired.md)
- [A later fault on its key revives an old split, which hides today's](later-fault-on-its-key-revives-an-old-split.md)
- [A later skip or drift is named where a whole snapshot has expired](later-skip-or-drift-is-named-where-a-whole-snapshot-has-expired.md)
- [A listed skip left the list when its room was loaded](listed-skip-leaves-the-list-when-its-room-is-loaded.md)
- [A load of a peer's drift passed for a bad rollback](load-of-a-peers-drift-passes-for-a-bad-rollback.md)
- [The loader of a drifted snapshot was paged for it](loader-of-a-drifted-snapshot-is-paged-for-it.md)
- [Loads that migrate took minutes](loads-that-migrate-take-bisect-minutes.md)
- [`bisect` agreed over a log that was opened again while it waited](log-reopened-during-the-wait-agrees.md)
- [A log that may have moved keeps a split from healing](log-that-may-have-moved-keeps-a-split-unhealed.md)
- [A lost line ends an expired split's alert](lost-line-ends-an-expired-splits-alert.md)
- [One lost line resolved the alert of a skip that lasted](lost-line-resolves-a-lasting-skips-alert.md)
- [Many healed splits took time by their square](many-healed-splits-take-quadratic-time.md)
- [After 512 drifts of `own_hash`, the lasting one names no replica](many-own-hash-drifts-lose-the-lasting-replica.md)
- [Marks clear two payloads that were never tried](marks-clear-payloads-that-were-never-tried.md)
- [Records that another reducer had cleared were never replayed](marks-of-a-stand-in-reducer-hide-a-split.md)
- [Marks of another reducer hide a split](marks-of-another-reducer-hide-a-split.md)
- [The marks of expired rooms stayed in the index for good](marks-of-expired-rooms-stay-for-good.md)
- [The sweeper's marks outlived a late run, and a healthy replica was named](marks-outlive-a-late-run-and-convict-a-healthy-replica.md)
- [Once a fork had expired, the sweeper stayed blind to that replica](marks-stay-blind-after-a-fork-has-expired.md)
- [A merge of events that cancel was called a skip](merge-of-two-events-that-cancel-is-called-a-skip.md)
- [A merged snapshot blames the healthy replica](merged-snapshot-blames-the-healthy-replica.md)
- [A move with no `from` makes a skip of a late parent that was overwritten](move-that-fits-another-replica-makes-a-late-parent-a-skip.md)
- [An `order` split is named as a `duplicate` or a skip after a move with no `from` or `except`](move-that-fits-another-replica-makes-an-order-a-duplicate.md)
- [A move while a parent is late blames the old replica](move-while-a-parent-is-late-blames-the-old-replica.md)
- [A moved replica was paged for a skip while its new server was cut off](moved-replica-is-paged-for-a-skip-while-cut-off.md)
- [A lasting split and many moves with no `from` take minutes](moves-with-no-from-take-time-by-their-cube.md)
- [A member that is between servers is blamed for a late parent](moving-member-is-blamed-for-a-late-parent.md)
- [A named pair agreed over a source that was lost](named-pair-agrees-over-a-lost-source.md)
- [Marks that are made anew drop an expired split](new-marks-drop-an-expired-split.md)
- [A newer reducer convicted an event that all replicas applied alike](newer-reducer-convicts-an-event-that-all-applied-alike.md)
- [A Node replica that had moved stayed in use](node-move-keeps-a-mended-split-unhealed.md)
- [A late log that begins at `"pos":1` convicts a healthy replica](numbered-late-log-convicts-a-healthy-replica.md)
- [An old hole agrees after a move, or on a page](old-hole-agrees-after-a-move-or-on-a-page.md)
- [Old incident skips the flush and names a later event](old-incident-skips-the-flush-and-names-a-later-event.md)
- [An older link refuses a load whose `from` names a check](older-link-refuses-a-load-with-a-checked-from.md)
- [One deploy swamped the sweeper](one-deploy-swamps-the-sweeper-for-an-hour.md)
- [One drift is posted twice, for `own_hash` and then for its key](one-drift-is-posted-twice-by-own-hash-then-key.md)
- [After one lost line, a replica's later splits are in no list](one-lost-line-silently-ends-the-watch-on-a-replica.md)
- [One acknowledged position was `chain`, where retention had begun](one-position-is-chain-at-an-expiring-seam.md)
- [One room with very long `reducer` or key names keeps every sweeper from checking in, so no room's split is listed](one-rooms-long-names-stop-all-split-listing.md)
- [One skip and many moves took time by their cube](one-skip-and-600-moves-take-minutes.md)
- [One slow answer of the reducer delays a room's next page ten times as long](one-slow-answer-delays-the-next-page-tenfold.md)
- [Of several `order` splits in a stretch, the last is named](order-split-names-the-last-swap.md)
- [An overwritten bad load was refused for its own hashes](overwritten-bad-load-is-refused-with-own-hashes.md)
- [An overwritten drift lasted by its old own hashes](overwritten-drift-lasts-by-its-old-own-hashes.md)
- [Under an expectation, a fault that had been overwritten still lasted](overwritten-fault-lasts-under-an-expectation.md)
- [An overwritten split on a busy key refuses later ranges](overwritten-split-on-a-hot-key-refuses-later-ranges.md)
- [A drift that only own hashes showed was called healed once it expired](own-hash-drift-is-called-healed-once-it-expires.md)
- [`own_hash` hides a plain drift](own-hash-hides-a-plain-drift.md)
- [`own_hash` is never compared after a healed drift](own-hash-ignored-after-a-healed-drift.md)
- [`own_hash` is never compared after a hole](own-hash-ignored-after-a-hole.md)
- [The `own_hash` that begins a lineage is never compared](own-hash-of-a-first-check-or-restore-is-never-compared.md)
- [Own hashes are ignored after a drift that also spoils unrecorded state](own-hash-unheard-after-a-drift-in-the-same-interval.md)
- [Own hashes were never compared after a skip had expired](own-hashes-are-never-compared-after-an-expired-skip.md)
- [After a harmless skip, `own_hash` is never compared again](own-hashes-differ-after-a-harmless-skip-and-bisect-agrees.md)
- [A late log agreed over unequal own hashes](own-hashes-of-a-late-log-are-never-compared.md)
- [Idle events made a lasting drift read as healed](padding-calls-a-lasting-drift-healed.md)
- [A page blamed the loader of a snapshot that claims a skip](page-blames-the-loader-of-a-snapshot-that-claims-a-skip.md)
- [A page of the week's benchmark names neither a lasting split nor a missing event](page-of-the-week-names-nothing.md)
- [A page split a healthy room that began stored](page-splits-a-healthy-stored-room.md)
- [A parent in flight at the live end is named `skipped`](parent-in-flight-at-the-live-end-is-named-skipped.md)
- [A passing difference at the edge of retention is refused](passing-difference-at-the-edge-of-retention-is-refused.md)
- [A paused reducer was called nondeterministic](paused-reducer-is-called-nondeterministic.md)
- [A peer's snapshots don't keep a busy room from refusal](peers-snapshots-dont-keep-a-busy-room-from-refusal.md)
- [A plain drift of a whole state was refused](plain-drift-of-a-whole-state-is-refused.md)
- [A jump in positions kept a sweeper busy for hours](position-jump-keeps-the-sweeper-busy-for-hours.md)
- [`--quick` named a snapshot whose cut claims too much](quick-names-a-snapshot-whose-cut-claims-too-much.md)
- [An outcome that few orders of fields give gets a healthy replica blamed](rare-order-of-fields-blames-a-healthy-replica.md)
- [A reducer that shares the wrong replica's bug blames a healthy one](reducer-wrong-on-a-rare-operation-blames-the-healthy.md)
- [A rejected event refused a healthy room of whole states](rejected-event-refuses-a-healthy-whole-room.md)
- [A reload erases a split of own hashes](reload-erases-an-own-hash-split.md)
- [A faulty replica that opened its expired log was forgotten, and the room agreed](reopened-faulty-replica-is-forgotten.md)
- [A room that was mended after its culprit expired pages for ever](repaired-room-pages-for-ever-once-its-culprit-expired.md)
- [A repeat that all replicas apply was a split after a failover](repeat-that-all-apply-splits-after-any-failover.md)
- [A repeated batch was blamed on its last event](repeated-batch-is-blamed-on-its-last-event.md)
- [A replica that keeps losing keys hangs `bisect`](repeated-drifts-with-hash-checks-hang-bisect.md)
- [Repeats of a held state went to one process](repeats-of-a-held-state-go-to-one-process.md)
- [The sweeper forgot that a closed replica differed, and the room agreed without it](replica-that-is-apart-is-forgotten-before-it-expires.md)
- [A replica that was only behind was listed as differing](replica-that-is-behind-at-a-late-start-is-listed-as-differing.md)
- [A replica that moved after a gap keeps its room listed as unwatched](replica-that-moved-after-a-gap-stays-listed.md)
- [A replica that repeats its log takes quadratic time](replica-that-repeats-its-log-takes-quadratic-time.md)
- [Replicas that begin unequal convict a healthy one](replicas-that-begin-unequal-convict-a-healthy-one.md)
- [A report counts only the first few replicas](reports-count-only-the-first-few-replicas.md)
- [A replica that restarts empty is refused as `earlier`](restart-with-empty-state-is-refused-as-earlier.md)
- [Restores with other holes pass for one cut](restores-with-other-holes-pass-for-one-cut.md)
- [A resync from a silent peer blamed the loader](resync-from-a-silent-peer-blames-the-loader.md)
- [A resync from the repeater hid a duplicate](resync-from-the-repeater-hides-a-duplicate.md)
- [A resync of a late log turned its refusal into agreement](resync-of-a-late-log-turns-its-refusal-into-agree.md)
- [A resync under a new name hides a duplicate](resync-under-a-new-name-hides-a-duplicate.md)
- [A resynced skip turned unknown while an event was in flight](resync-with-no-from-is-unknown-while-events-fly.md)
- [A resynced skip's alert fired again and again](resynced-skips-alert-fires-again-and-again.md)
- [A replica that returns to a much-loaded room costs the sweeper its marks](returning-replica-costs-the-marks-and-pages-equal-replicas.md)
- [After a sweeper's wrong reducer is put right, splits are never listed or posted, and `/healthz` stays 503](right-reducer-never-lists-what-the-wrong-one-swept.md)
- [A rollback after a mended drift was listed as healed](rollback-after-a-mended-drift-is-listed-as-healed.md)
- [A rollback moved a skip to its loader](rollback-moves-a-skip-to-its-loader.md)
- [A seal turns a skip that was named and listed into `agree`](seal-turns-an-old-skip-into-agree.md)
- [A seal with a parent in flight gets every later range refused](sealed-hole-refuses-every-later-range.md)
- [A drifted source's second check convicted its loader](second-check-of-a-drifted-source-convicts-its-loader.md)
- [A second fault of a whole state is refused as `reducer`](second-fault-of-a-whole-state-is-refused-as-reducer.md)
- [A second fault on its key took a lasting drift off the list](second-fault-on-its-key-unlists-a-lasting-drift.md)
- [Two loads in a row with no `from` get an overwritten split `healed: false`](second-reload-with-no-from-keeps-a-split-unhealed.md)
- [A second repeater hid a duplicate](second-repeater-hides-a-duplicate.md)
- [A change that all replicas made alike left a row for no split](shared-change-leaves-a-row-for-no-split.md)
- [A recorder's pause hid the next skip for a minute](short-pause-of-a-recorder-hides-the-next-skip-for-a-minute.md)
- [A `--since` by position reads every old pause](since-by-position-reads-every-old-pause.md)
- [`--since` named a skip from before the range, or refused over a key that had healed](since-names-an-earlier-skip-or-refuses-a-healed-key.md)
- [A skip in a quiet room waited five minutes after a pause](skip-in-a-quiet-room-waits-five-minutes-after-a-pause.md)
- [A skip just before a move with no `from` is named as the heir's drift](skip-just-before-a-move-is-the-heirs-drift.md)
- [A skip of a whole state exits 2](skip-of-a-whole-state-exits-2.md)
- [A skip that a resync replayed got agreement](skip-that-a-replay-repairs-agrees-or-blames-a-loader.md)
- [A replica whose clock is slow gets no wait for a parent in flight](slow-clock-gets-no-wait-for-a-late-parent.md)
- [Rooms with slow listings delay the pages of all other rooms](slow-listings-delay-every-other-rooms-page.md)
- [A slow reducer got four repeats, and a sound replica was blamed](slow-reducer-gets-few-repeats.md)
- [A snapshot from an unheard member blamed the loader](snapshot-from-an-unheard-member-blames-the-loader.md)
- [A source's restore convicted a faithful loader](sources-restore-convicts-a-faithful-loader.md)
- [A split in a room that was loaded 300 times isn't posted for minutes](split-in-a-much-loaded-room-is-not-posted-for-minutes.md)
- [`splits` calls a lasting split healed after a gap and a restore](splits-calls-lasting-split-healed.md)
- [`splits` drops a split that still lasts once its culprit expires, and the room is then in no list](splits-forgets-a-lasting-split-once-it-expires.md)
- [After a healed drift, a joiner's spoilt load gets no row](spoilt-load-after-a-healed-drift-gets-no-row.md)
- [A refusal suggested "only the replicas that are whole", which was refused too](step-to-the-whole-replicas-is-refused.md)
- [A stored room agreed over checks that differ](stored-room-agrees-over-checks-that-differ.md)
- [A stored start passes for a skip or a drift](stored-start-passes-for-a-skip-or-a-drift.md)
- [A stray write is put down to another replica's later drift](stray-write-is-put-down-to-a-later-drift.md)
- [A replica that can't get past an event had "healed"](stuck-replica-has-healed.md)
- [The sweeper begins a small room again for ever](sweeper-begins-a-small-room-again-for-ever.md)
- [A late parent is listed at once while its replica moves](sweeper-lists-a-late-parent-at-once-if-the-replica-is-moving.md)
- [A sweeper outgrew its memory on large values](sweeper-outgrows-its-memory-on-large-values.md)
- [Swept and exhaustive answers differ at the edge of retention](swept-and-exhaustive-differ-at-the-edge-of-retention.md)
- [A swept query reads a whole log for a skipped key](swept-query-reads-the-whole-log-for-a-skip.md)
- [A swept room forgets its first skips](swept-room-forgets-its-first-skips.md)
- [A swept room is refused at the edge of retention, and an unswept one agrees](swept-room-refused-at-the-edge-of-retention.md)
- [A third lasting split amid a burst of healed ones is never listed or posted](third-lasting-split-in-a-burst-is-never-posted.md)
- [A throw hid an order split](throw-hides-an-order-split.md)
- [The time before a hole refused a healthy room](time-before-a-hole-refuses-a-healthy-room.md)
- [Two steps of a clock turn a late parent into a skip](two-clock-steps-turn-a-late-parent-into-a-skip.md)
- [Two records with one fault vouch for each other, and a split room agrees](two-faulty-replicas-vouch-for-each-other.md)
- [Two like drifts of three agreed in a busy room](two-like-drifts-agree-in-a-busy-room.md)
- [Two lost keys passed for one change](two-lost-keys-pass-for-one-change.md)
- [Two idle moves kept a split unhealed](two-moves-in-a-quiet-room-keep-a-split-unhealed.md)
- [Two payloads with no snapshot are refused](two-payloads-with-no-snapshot-are-refused.md)
- [Two sales of the last item are never named](two-sales-of-the-last-item-are-never-named.md)
- [A parent in flight is named as `skipped` if both replicas' clocks are slow](two-slow-clocks-get-no-wait-for-a-late-parent.md)
- [Two texts of one whole state refused a healthy room](two-texts-of-one-state-refuse-a-healthy-room.md)
- [A snapshot from an uncaptured replica is refused as `earlier`](uncaptured-source-is-refused-as-earlier-with-no-range.md)
- [A misplaced run made a lasting split read as healed](undated-run-makes-a-lasting-split-healed.md)
- [Replicas that differ where replay can't say why are in no list of `splits`, and nobody is paged](unexplained-split-is-in-no-list.md)
- [A replica that faithfully loaded a snapshot was blamed while its source's run was unheard](unheard-peer-run-blames-the-loader.md)
- [A faithful load after an unheard run was a drift with one reading](unheard-repeat-is-a-drift-with-one-reading.md)
- [A second reading that no check decides](unknown-operation-gets-a-second-reading-that-no-check-decides.md)
- [An unknown order of fields hides a misapplied event](unknown-order-of-fields-hides-a-misapplied-whole-state.md)
- [An unsorted hash hid a misapplied event](unsorted-hash-hides-a-misapplied-whole-state.md)
- [`--until` names a drift on a healthy log that began late](until-blames-a-drift-on-a-late-log-of-a-room-that-agrees.md)
- [`--until` blames a late log of a room that agrees](until-blames-a-late-log-of-a-room-that-agrees.md)
- [`--until` calls a parent skipped that comes after a move](until-calls-a-parent-skipped-that-comes-after-a-move.md)
- [An `--until` read back to the oldest hole](until-reads-the-whole-history.md)
- [A viewer passed for a replica's heir](viewer-hides-an-unheard-run.md)
- [A viewer's clock hid a missing run](viewers-clock-hides-a-missing-run.md)
- [A vote hears only some of the room](vote-hears-only-some-of-the-room.md)
- [A watershed passed over a late grandparent](watershed-passes-over-a-late-grandparent.md)
- [One whole hash beside an expired log got `agree`](whole-hash-beside-an-expired-log-agrees.md)
- [Whole logs agree on unequal hashes after a blind start](whole-logs-agree-on-unequal-hashes-after-a-blind-start.md)
- [A whole state passed over a misapplied late parent](whole-state-passes-over-a-misapplied-late-parent.md)
- [A whole state's second fault is called `disputed`](whole-state-second-fault-called-disputed.md)
- [Two faults in a whole state get the right reducer refused](whole-state-two-faults-refused-as-reducer.md)
- [Whole states that were never compared got `agree` past retention](whole-states-that-never-match-agree-past-retention.md)
- [A room whose closed logs have wholly expired goes on paging](wholly-expired-room-pages-for-ever.md)
- [A wide partition can take `bisect` its events times its keys](wide-stretch-of-kv-batches-hangs-bisect.md)
- [A wrong clock paged a late parent at a reload](wrong-clock-pages-a-late-parent-at-a-reload.md)
- [A wrong reducer blames a healthy room's first events](wrong-reducer-blames-a-healthy-rooms-first-events.md)
- [A sweeper with the wrong reducer resolved the alert of a split that lasted](wrong-reducer-resolves-a-lasting-splits-alert.md)
- [Yjs: a `Date` written while one server has the document is blamed on the next server that loads it](yjs-date-blames-the-next-loader.md)
- [A loader is blamed once its source's fault has expired](yjs-expired-date-blames-the-loader-and-pages-again.md)
- [Yjs: after one `Date`, innocent later events are named as `misapplied`](yjs-one-date-makes-later-events-culprits.md)
- [With a shared Yjs client id, `bisect` named a later pair, or called the reducer wrong](yjs-shared-client-id-is-refused-as-wrong-reducer.md)
- [After a stale Yjs snapshot, a healthy event is named as `disputed`](yjs-stale-snapshot-blames-a-healthy-event.md)
- [Two servers that each write a `Date` at once get the right reducer refused](yjs-two-concurrent-dates-blame-the-reducer.md)

## Fixed, tested in `internal/debug/visit`

- [A late run in the middle of a visit cost all its marks](a-late-run-during-a-visit-costs-all-its-marks.md)
- [A late tail cost the room's whole past](a-late-tail-costs-the-rooms-whole-past.md)
- [Followed records gave the sweeper's clock false times](followed-records-give-the-clock-false-times.md)
- [A visit in doubt skipped its newest records, and called the room clear](visit-in-doubt-skips-its-newest-records.md)

## Fixed, tested in `internal/format/block`

- [A room with hundreds of replicas took a sweeper past its memory](room-with-hundreds-of-replicas-takes-a-sweeper-past-its-memory.md)

## Fixed, tested in `internal/format/lines`

- [Three of the input's limits were off at their edges](input-limits-are-off-at-their-edges.md)

## Fixed, tested in `internal/format/pack`

- [A recorder kept a table of keys for every open log](recorder-keeps-a-map-of-keys-for-every-open-log.md)

## Fixed, tested in `internal/lab/acceptance`

- [The guide's reducer reproduced a dropped event](guides-reducer-reproduces-a-dropped-event.md)
- [With the recipe for operational transformation, one wrong transform is posted twice at every later check](ot-recipe-pages-twice-for-every-later-check.md)
- [`record` vouched for a writer that a full pipe had held up](writer-that-a-full-pipe-held-up-is-vouched-for.md)

## Fixed, tested in `internal/lab/bench`

- [After a restart of all nodes, the last one to answer was taken for down](last-node-to-answer-is-taken-for-down.md)
- [A recorder that is killed after a page has the page refused, if it is about a skip](later-kill-refuses-a-page-over-a-skip.md)

## Fixed, tested in `internal/lab/faultsim`

- [A repeat of an expired record was passed in silence, if later ones were the same](expired-repeat-is-passed-in-silence.md)
- [After two kills a log passed for up to date without the second recorder's run](heir-vouches-over-the-next-dead-recorders-run.md)
- [A run that arrived during a query crashed it](late-run-during-a-query-crashes-bisect.md)
- [A later split was named past a newcomer's wrong snapshot](later-split-is-named-past-a-newcomers-wrong-snapshot.md)
- [A late run that began inside a gap was dropped](run-that-begins-inside-a-gap-is-dropped.md)
- [A seal refuses a log that has come whole](seal-refuses-a-log-that-came-whole.md)
- [The cluster was called whole before records that could be read again were copied](whole-before-mended-records-are-copied.md)

## Fixed, tested in `internal/lab/fleet`

- [The day's judge counts the positions of a run that was lost](days-judge-counts-a-lost-runs-positions.md)

## Fixed, tested in `internal/lab/install`

- [The nodes' Secret outgrew Kubernetes](nodes-secret-outgrows-kubernetes.md)

## Fixed, tested in `internal/lab/pagecost`

- [A page for a drift read the whole room, however well it was swept](a-drifts-page-reads-the-whole-room.md)
- [Marks made a page doubt a healing that an unswept one was sure of](marks-add-a-drift-to-a-pages-sources.md)

## Fixed, tested in `internal/lab/truth`

- ["All alike" ignores a replica that has lost the event](all-alike-ignores-a-replica-that-lost-the-event.md)
- [Some answers depended on the way of asking, and some healings were wrong](answers-that-depend-on-the-way-of-asking.md)
- [`compare` passed a room whose restore named missing records](compare-passes-a-restore-of-missing-records.md)
- [Past retention, a `content` split is called healed while a third replica differs](content-heals-against-a-replica-that-lost-its-record.md)
- [Copies of one own hash outvote a sound replica](copies-of-one-own-hash-outvote-a-sound-replica.md)
- [A drift that only hashes show stays unhealed](drift-that-only-hashes-show-stays-unhealed.md)
- [A restore of a whole state with no hash passes for a healing](hashless-restore-of-a-whole-state-passes-for-a-healing.md)
- [A long pass panicked as it began to make haste](haste-from-before-an-opening-restore-panics.md)
- [An heir whose start expires before its source passes for a healing](heir-whose-start-expires-first-passes-for-a-healing.md)
- [A hole between two lives of one replica was a skip only in short rounds](hole-between-two-lives-of-one-replica-depends-on-the-pace.md)
- [A landing dropped an own hash that a check gave again](landing-drops-an-own-hash-that-is-given-again.md)
- [A split that lives on in a late log's snapshot is called healed](late-capture-calls-a-lasting-split-healed.md)
- [A guess at an opening snapshot's source blames a healthy replica](late-guess-blames-a-healthy-replica.md)
- [Late logs agree though their last own hashes differ](late-logs-agree-over-unequal-own-hashes.md)
- [A merge passes for a healing while another split lasts](merge-heals-a-split-that-lasts.md)
- [A merge that brings a late parent is called a lasting skip](merge-that-brings-a-parent-is-a-lasting-skip.md)
- [One replica outvotes another](one-replica-outvotes-another.md)
- [A drift that was overwritten is called lasting, past retention](overwritten-drift-lasts-past-retention.md)
- [Own hashes lend their rank to a later drift](own-hashes-lend-their-rank-to-a-later-drift.md)
- [A page takes a drift for a late start](page-takes-a-drift-for-a-late-start.md)
- [A skip's positions depend on the way of asking](positions-of-a-skip-depend-on-the-way-of-asking.md)
- [A skip goes unnamed where all logs lack some origin's first event](ranking-test-fails-rooms-that-began-late.md)
- [Rare wrong answers in rooms with habits](rare-wrong-answers-in-rooms-with-habits.md)
- [A reload takes an expired split off every list](reload-takes-an-expired-drift-off-every-list.md)
- [Past retention, a repeat is called healed by one of its keys](repeat-heals-by-one-key-past-retention.md)
- [A restart of a late log passes for a healing](restart-of-a-late-log-passes-for-a-healing.md)
- [A resync from a lineage whose start has expired passes for a healing](resync-from-a-lineage-with-an-expired-start-passes-for-a-healing.md)
- [A second drift at the edge of retention goes unnamed](second-drift-at-the-edge-of-retention-goes-unnamed.md)
- [A skip is refused as `earlier` if one of its keys is unknown](skip-with-an-unknown-key-is-refused-as-earlier.md)
- [A sound snapshot after an event that changed nothing is doubted](snapshot-after-an-idle-event-is-doubted.md)
- [A split is called healed across a merged snapshot](split-heals-across-a-merge.md)
- [A split is named that may belong to a snapshot's source, or to a late start](split-of-a-source-or-a-late-start-is-named.md)
- [A swept room agrees over a skip in a log that began late](sweeper-ends-a-lane-before-a-late-logs-skip.md)
- [A sweeper takes a log that skipped for a late one](sweeper-takes-a-skipper-for-a-late-log.md)
- [A sweeper's guess of a late start hides a drift from a page](sweepers-guess-of-a-late-start-hides-a-drift.md)
- [A swept room agrees though a late log's check lacks an event's effect](swept-room-agrees-over-a-late-logs-listing.md)
- [Two healed drifts in one partition pass for shared](two-healed-drifts-in-a-partition-pass-for-shared.md)
- [Two opening restores outvote a replica that a third sides with](two-opening-restores-outvote-a-replica-that-a-third-sides-with.md)
- [Two replicas that share a fault outvote a healthy one whose log opens later](two-that-share-a-fault-outvote-a-healthy-loader.md)
- [A whole state's split gets `agree` after a sweep with a wrong reducer](whole-state-agrees-after-a-wrong-reducers-sweep.md)
- [The pass's workers outlived a question](workers-outlive-a-panic-in-the-pass.md)
- [A wrong reducer's marks take a drift for a late start](wrong-reducers-marks-take-a-drift-for-a-late-start.md)

## Fixed, tested in `internal/lab/upgrade`

- [Another process's look into a spool with no file passed for its owner](a-look-into-a-nameless-spool-passes-for-its-owner.md)
- [Two decimals that round to one double got `agree`](decimals-that-round-to-one-double-agree.md)
- [A recorder of v0.6 rounded the exact decimals in a newer one's spool](last-release-rounds-a-spools-exact-decimals.md)
- [A first-release spool that came after empty runs gave a false `content` split](old-spool-after-empty-runs-is-a-false-content-split.md)
- [Older nodes rejected a decimal that a new recorder sent again](older-nodes-reject-a-resent-decimal.md)
- [An older rounding of an opening snapshot is refused](older-rounding-of-an-opening-snapshot-is-refused.md)
- [`status` calls a node between two levels ready for the upgrade](status-calls-a-node-between-levels-ready.md)
- [Two roundings hid the first split](two-roundings-hide-the-first-split.md)
- [An upgrade beside a dead node stopped the cluster](upgrade-beside-a-dead-node-stops-the-cluster.md)
- [The spool of a log that the first release had sealed was acknowledged and left out](upgrade-drops-spool-of-sealed-log.md)
- [An upgrade from the first release passed for a restore of all nodes](upgrade-passes-for-a-restore-of-all.md)
- [A replica that moved during the upgrade got its runs in the wrong order](upgrade-reorders-moved-replica.md)

## Fixed, tested in `internal/send/feed`

- [After a folder was full for a moment, a Node server saved nothing](briefly-full-folder-stops-a-node-server-saving.md)
- [`record` that was stopped on a full spool dropped a run untold](record-stopped-on-a-full-spool-drops-a-run-untold.md)
- [After a broken line, a repeated position made the log pass for up to date](repeat-after-broken-line-vouches.md)
- [A run that waited for `record` to start was laid after its successor](runs-written-while-record-starts-are-dated-late.md)
- [A `record` that was stopped in an outage dropped a late run untold](stopped-record-is-excused-over-its-unread-pipe.md)
- [Acknowledgements that nobody read kept every closed log](unread-acknowledgements-keep-every-closed-log.md)
- [`record` never vouched for a busy writer of whole pages](writer-of-whole-pages-is-never-vouched-for.md)
- [A writer that flushed each line passed for one that buffers](writer-that-flushes-each-line-passes-for-buffered.md)

## Fixed, tested in `internal/send/flow`

- [A busy room that was shed couldn't be asked about](busy-room-that-is-shed-cannot-be-asked-about.md)
- [When saving took 3 s for a while, recorders made it 25 s](slow-saving-is-multiplied-by-eight.md)

## Fixed, tested in `internal/send/registrar`

- [Two clusters took each other's rows](two-clusters-share-one-registry.md)

## Fixed, tested in `internal/send/spool`

- [A server from the same disk image excused one that was cut off](cloned-disk-excuses-a-cut-off-server.md)
- [A recorder on a copy of a spool folder took the live writer's shared memory](copied-spool-takes-the-originals-memory.md)
- [One bad bit in a killed recorder's spool dropped the rest of the log, and closed it](damaged-spool-tail-passes-for-whole.md)
- [A failed fsync of the spool was forgotten](failed-spool-sync-is-forgotten.md)
- [A disk that froze during recovery stopped the saving of every log](frozen-disk-during-recovery-stalls-all.md)
- [Every change of a log's members stayed in shared memory](members-lines-fill-shared-memory.md)
- [A neighbouring pod took a killed server's file without its memory](neighbour-pod-takes-the-spool-without-its-memory.md)
- [One unreadable sector kept a whole spool from being sent](one-unreadable-sector-strands-the-whole-spool.md)
- [One bad bit in a queue's label dropped its whole run](rotten-spool-head-drops-a-whole-run.md)
- [One bad bit in a spool's words was sent as fact](rotten-spool-word-blames-a-healthy-replica.md)
- [A spool that was closed on a disk with no inodes forgot that it was partial](stop-with-no-inodes-forgets-that-its-spool-is-partial.md)
- [A stopped recorder stayed silent once its heir was killed](stopped-recorder-stays-silent-once-its-heir-is-killed.md)

## Fixed, tested in `internal/send/uplink`

- [A session that its recorder had given up stayed on the roll](rollback-of-all-nodes-leaves-a-ghost-recorder.md)
- [Two nodes with wrong clocks put a moved replica's run out of place](two-wrong-node-clocks-misorder-a-move.md)

## Fixed, tested in `recorder`

- [After all nodes were restored, a live recorder vouched for logs that had lost their tails](agree-after-all-nodes-restored.md)
- [`Recorder.Close` closed logs over the host's queue](close-overlooks-the-catch-up-queue.md)
- [A spool disk that was frozen at the start kept a recorder from saving anything](disk-frozen-at-the-start-stops-all-saving.md)
- [Each gap held its log back for a whole round](each-gap-delays-log-by-a-round.md)
- [New records at expired positions were acknowledged and thrown away](expired-positions-acknowledged-unsaved.md)
- [A busy fleet that stopped at once was taken for silent](fleet-that-stops-at-once-is-taken-for-silent.md)
- [Of several errors, `Flush` only ever returned the first](flush-forgets-every-error-but-the-first.md)
- [An input couldn't fill a gap if its `members` line came a moment early](gap-fill-after-members-line-refused.md)
- [An input that filled a gap wasn't compared with what lay beyond it](gap-filling-input-overwrites-unchecked.md)
- [In an outage large records were copied into the host's heap](large-records-bloat-host-heap.md)
- [Live `record` vouched for a log whose records it dropped as expired](live-records-at-expired-positions-are-vouched-for.md)
- [One very long `members` line was retried for ever](long-members-line-wedges-recorder-and-successors.md)
- [A pipe that ended after a `members` line closed that replica's empty log](members-only-log-reads-as-closed.md)
- [An event that `Append` turned down for its position left no gap](mixed-positions-drop-records-with-no-gap.md)
- [The Go recorder took an origin that isn't UTF-8](origin-that-is-not-utf8-is-accepted.md)
- [A run that lost both its heads in the spool left no gap before the next](power-cut-drops-a-middle-run-with-no-gap.md)
- [A power cut wiped a run that no node had heard, and its log read as closed](power-cut-wipes-an-unheard-run.md)
- [Sending a large record again made the recorder spin for ever](record-spins-for-ever-on-a-resent-large-line.md)
- [A server with many logs of many origins couldn't open them again](reopening-many-logs-with-many-origins-hangs.md)
- [Recording an input with long numbers again hung for good](rerecording-long-numbers-hangs.md)
- [A server that started right after `kill -9` never sent its predecessor's spool](restart-right-after-kill-skips-spool.md)
- [A recorder that restarted in an outage never synced its spool](restarted-recorder-never-syncs-its-spool.md)
- [Live `record` dropped the restore after a conflict, and the room agreed](restore-after-conflict-is-dropped.md)
- [After a second kill, the logs taken over from the first were refused for good](second-kill-leaves-sent-logs-refused.md)
- [The loader of a snapshot with no cut was blamed](snapshot-after-a-skip-blames-the-next-loader.md)
- [`Log.Snapshot` soon after a log was opened again gave a wrong cut](snapshot-after-reopen-has-wrong-cut.md)
- [Records that a damaged spool turned into a gap were not counted](spool-damage-loses-records-untold.md)
- [A power cut turned automatic positions into given ones](spool-entries-outlive-their-head.md)
- [A spool whose headers never reached the disk was never sent](spool-without-headers-stays-for-good.md)
- [`Recorder.Stop` with an ended context passed for a kill](stop-with-ended-context-passes-for-whole.md)
- [A log that was stopped in an outage was forgotten by the next recorder](stopped-log-forgotten-in-spool.md)
- [A spool's head from just before its run was named passed for the first release's](unnamed-head-passes-for-the-first-releases.md)

## Fixed, tested in `reducer/kv`

- [One healthy `batch` event of 1.6 MB takes over 8 GB to replay, and kills every sweeper in turn](one-batch-event-kills-every-sweeper.md)

## Fixed, tested in `reducer/process`

- [A reducer command's clean exit was taken for a failure](clean-exit-of-a-reducer-taken-for-a-failure.md)
- [Each reducer that died while idle failed a later room](dead-idle-reducers-fail-later-rooms.md)
- [A right reducer command gives exit 2 if its keys depend on the state](healthy-room-exit-2-with-state-dependent-keys.md)
- [A held state got one event's timeout for 512](held-reducer-times-out-on-512-events-at-once.md)
- [A reducer command that holds states and hangs in some rooms stops the sweep of the others](hung-holder-holds-up-other-rooms.md)
- [A late rejection crashed a reducer on the released package](late-rejection-crashes-the-released-reducer.md)
- [A moved field blames a healthy whole state](moved-field-blames-a-healthy-whole-state.md)
- [A reducer command that lingered after its answers failed the query](reducer-that-lingers-fails-the-query.md)
- [A round integer from 10^21 up reaches the reducer as `1e+21`, and a healthy replica is blamed and paged for](round-long-integer-reaches-the-reducer-as-a-float.md)
- [A reducer command that takes a few seconds to start is started again for every event, so nothing is listed and `bisect` doesn't finish](slow-starting-reducer-gets-a-process-per-event.md)
- [A command that doesn't flush costs ten seconds after each long answer](unflushed-reducer-waits-ten-seconds-after-a-long-answer.md)

## Fixed, tested in `reducer`

- [The mark of dates defeated `--build-cmd`](dates-mark-defeats-build-cmd.md)
- [A Go reducer that stores `null` sees it on the replica but not in replay, and a healthy replica is blamed](null-value-is-present-on-the-replica-and-absent-in-replay.md)

## Fixed, tested in `registry/postgres`

- [A cancelled commit passed for replicated](cancelled-commit-passes-for-replicated.md)
- [A clean restart after one backend's crash needed a seal](clean-restart-after-a-backends-crash-needs-a-seal.md)
- [In an upgrade, a crash of the database left recorders of v0.6 with no registry](crash-leaves-old-recorders-no-registry.md)
- [A failover kept the registry's generation](failover-keeps-the-registrys-generation.md)
- [A failover to a standby whose table was still logged kept the generation](failover-to-a-still-logged-standby-keeps-the-generation.md)
- [Many clean restarts of the database forgot a dead server's generation](many-clean-restarts-forget-a-generation.md)
- [An old recorder vouched for a lost generation](old-recorder-vouches-for-a-lost-generation.md)
- [The registry kept a useless connection, or never made one](registry-keeps-a-useless-connection.md)
- [A registry that was restored from a dump kept its generation](restored-dump-keeps-the-generation.md)
- [An upgrade left a silent registry](upgrade-leaves-a-silent-registry.md)

## Fixed, tested in `tools/faultcheck`

- [`compare` took a recorder that had just left for one that had vouched](census-takes-a-recorder-that-left-for-heard.md)

## Fixed, with no Go test named

- [`agree` overtakes the opening of a move with no close](agree-overtakes-the-opening-of-a-move-with-no-close.md)
- [Bundles hid a lead's rooms from a sweeper that couldn't reach it](bundles-hide-a-leads-rooms-from-a-half-cut-sweeper.md)
- [A busy Node server got `agree` over a split that was 11 s old](busy-node-server-gets-agree-over-an-old-split.md)
- [A case that is opened without its reducer says "this is no fix"](case-without-its-reducer-says-no-fix.md)
- [The chart's steps to add nodes hung](charts-steps-to-add-nodes-hang.md)
- [The chart's steps to add nodes never ended](charts-steps-to-add-nodes-never-end.md)
- [`--check-fix` passed a reducer that rejects every event](check-fix-passes-a-reducer-that-rejects-all.md)
- [`--check-fix` passed a wrong fix of a late rejection](check-fix-passes-a-wrong-fix-of-a-late-rejection.md)
- [`--check-fix` turned down a reducer that rightly rejects](check-fix-turns-down-a-reducer-that-rightly-rejects.md)
- [`--check-fix` turns down the reducer that named the culprit](check-fix-turns-down-the-reducer-that-named-the-culprit.md)
- [Each gap's check made the next gaps](checks-after-a-gap-make-new-gaps-for-ever.md)
- [A check that `record` turned down came again every second or two](checks-that-record-turns-down-repeat-for-ever.md)
- [`recorder.close()` gave up 5 s after a service's stop signal](close-gives-up-after-a-services-stop-signal.md)
- [A closed proxy passes for a kill](closed-proxy-passes-for-a-kill.md)
- [A cold key's drift after equal hashes is refused as expired](cold-drift-after-equal-hash-checks-is-refused-as-expired.md)
- [A value whose JSON is computed got a sound replica blamed](computed-value-passes-for-its-json.md)
- [A concurrent write gets the right reducer refused](concurrent-write-blames-the-right-reducer.md)
- [A Node server's crash lost a whole run, and its room agreed](crashed-node-server-loses-a-reload-and-the-room-agrees.md)
- [A Date beside a text like it split a healthy room](date-beside-an-iso-text-splits-a-healthy-room.md)
- [A `Date` under one key spoiled the replay of texts under another](date-in-one-field-spoils-replay-of-texts.md)
- [A healthy room that used `Deferred` got an `order` split](deferred-event-gets-a-healthy-room-an-order-split.md)
- [A deferred event that nobody tried again got a healthy replica blamed for a skip](deferred-event-that-all-give-up-is-called-a-skip.md)
- [A deferred event's id couldn't be used again after a reload or a resync](deferred-id-used-after-a-reload-refuses-the-room.md)
- [`diff` showed a false difference where keys depend on the state](diff-invents-a-difference-where-keys-depend-on-the-state.md)
- [A drift that a repeat shows falls before `--since` for the judge alone](drift-at-a-repeat-falls-before-since.md)
- [A stored Yjs document that drifted before its first event got `agree`](drift-of-a-stored-yjs-document-agrees-or-fails.md)
- [Each opening and close costs the nodes by all the log's earlier runs](each-load-costs-the-nodes-by-all-earlier-ones.md)
- [Which of several like drifts own hashes echo depends on where cuts meet](echo-of-like-drifts-hangs-on-where-cuts-meet.md)
- [`setMembers([])` cost a healthy room its verdict](empty-list-of-members-costs-a-healthy-room-its-verdict.md)
- [Equal objects cost a room its verdict, if its reducer changed a `structuredClone`](equal-objects-in-plain-json-cost-the-verdict.md)
- [An event that one build rejected left a split room that got `agree`](event-rejected-by-one-build-gets-agree.md)
- [An event that all replicas rejected got a healthy one named](event-that-all-reject-blames-a-healthy-replica.md)
- [An event that all replicas rejected cost a split its verdict](event-that-all-reject-hides-an-order-split.md)
- [The expired split of a reopened room leaves the list](expired-split-of-a-reopened-room-leaves-the-list.md)
- [A Hocuspocus load that failed left its channel and its log open for good](failed-load-leaves-its-channel-and-log-open.md)
- [A failed restart of `record` dropped whole runs, and their room agreed](failed-restart-of-record-drops-the-runs-that-waited.md)
- [A failed restart of `record` wiped the tally](failed-restart-of-record-wipes-the-tally.md)
- [A fetched key lost its `undefined` field](fetched-key-loses-its-undefined-field.md)
- [After 1,001 holes, each later load of a room was a gap](filled-holes-cost-a-node-room-every-later-load.md)
- [A fix that read a payload's getter reproduced the damage](getter-of-a-payload-is-reproduced.md)
- [The module admitted Go releases with faults in their TLS server](go-release-with-tls-faults.md)
- [A guess that fetched objects were apart confirmed a dropped event](guess-on-fetched-twins-confirms-a-dropped-event.md)
- [Guesses counted against the reducer](guesses-count-against-the-reducer.md)
- [Half a line lets its own room agree](half-a-line-lets-its-own-room-agree.md)
- [A post said healed while a member was out of sight](healed-while-a-member-is-out-of-sight.md)
- [Which of two like migrations had healed depended on where cuts meet](healing-of-like-loads-hangs-on-where-cuts-meet.md)
- [Two held rejections make a false split of order](held-rejections-make-a-false-order-split.md)
- [Recording a value with instances cost a Node server 3 to 15 times as much](hidden-members-make-node-recording-15-times-dearer.md)
- [Hocuspocus: one client with an empty document name takes the verdict from the server's other open rooms](hocuspocus-empty-name-refuses-the-servers-other-rooms.md)
- [Hocuspocus: an `onLoadDocument` hook that returns its document takes the verdict from every room](hocuspocus-load-hook-that-returns-its-document-leaves-a-gap.md)
- [Hocuspocus: a server never finishes stopping while another server's users edit one of its documents](hocuspocus-never-stops-while-a-peer-is-busy.md)
- [An input with 20,000 replicas of one room stalled other rooms](input-with-thousands-of-replicas-of-a-room-stalls.md)
- [An instance that is recorded as a text split a healthy room](instance-recorded-as-a-text-splits-a-healthy-room.md)
- [A time as a plain text kept a faulty replica from being named](iso-text-refuses-a-misapplied-event.md)
- [A Node server that was killed with its `record` lost an unread run](killed-server-and-record-lose-an-unread-run.md)
- [A rejection whose key is then written names no replica](late-rejection-blames-the-reducer.md)
- [A late rejection crashed the reducer under the released debugger](late-rejection-crashes-the-released-debugger.md)
- [On a disk that is three quarters full, a late tail still expired early](late-tail-expires-early-on-a-disk-three-quarters-full.md)
- [A later skip convicts a parent that was in flight at a seal](later-skip-convicts-a-parent-in-flight-at-a-seal.md)
- [A library's date was taken for a `Date`](library-date-passes-for-a-date.md)
- [On Node 24, U+2028 in a text crashed `serveReducer`](line-separator-kills-the-node-reducer.md)
- [A very long `checkEveryMs` checked every millisecond](long-check-interval-checks-every-millisecond.md)
- [The marks recalled a key's value for a lineage that had changed, and a sound replica was blamed](marks-recall-a-value-of-another-lineage.md)
- [A method that a text or a list has too got a sound replica blamed](method-that-a-text-has-too-blames-a-sound-replica.md)
- [A move with no close to a cut-off server gets `agree`](move-with-no-close-to-a-cut-off-server-gets-agree.md)
- [No rule fired for one tenant's dead sweeper](no-rule-fires-for-a-tenants-dead-sweeper.md)
- [Without leave to start a worker, each large line killed `record`](no-worker-permission-kills-record-at-each-large-line.md)
- [A close left out its last check, and a drifted room agreed](node-close-drops-its-last-check-untold.md)
- [A Node server wasn't told of a gap that `record` made](node-hears-of-no-gap-that-record-makes.md)
- [A reducer that went by `===` got a sound replica blamed](node-identity-blames-a-sound-replica.md)
- [Class instances and dates made every event a gap](node-instances-and-dates-leave-gaps.md)
- [After one nested event, a room was refused for good](node-nested-event-refuses-the-room-for-good.md)
- [A number as a key got a healthy replica blamed](node-number-as-key-blames-a-healthy-replica.md)
- [A closed run died with `record`, and its room agreed](node-package-drops-a-closed-run-when-record-dies.md)
- [Five more Node values replayed otherwise with no doubt](node-replay-is-sure-of-values-that-json-changed.md)
- [A Node replay of a Date blamed a healthy replica](node-replay-of-a-date-blames-a-healthy-replica.md)
- [A Set was recorded as `{}` and Infinity as absent, so a healthy replica was blamed](node-set-or-infinity-is-recorded-as-another-value.md)
- [A replay gave one object's `undefined` field to all objects like it](node-undefined-field-spreads-to-its-like.md)
- [A node with no pod paged nobody](node-with-no-pod-is-never-paged.md)
- [An object that one value held twice got a sound replica blamed](object-held-twice-in-one-key-blames-a-sound-replica.md)
- [An object that two keys shared through their `toJSON` was called a drift](object-shared-through-tojson-is-called-a-drift.md)
- [An object with no prototype got a sound replica blamed](object-with-no-prototype-blames-a-sound-replica.md)
- [An old run's checks kept a log from expiring](old-runs-checks-keep-a-log-from-ever-expiring.md)
- [One cluster hides another's missing sweeper, and a pod that never starts fires nothing](one-cluster-hides-anothers-missing-sweeper.md)
- [One dropped line left every log open at a Node server's stop](one-old-drop-leaves-every-log-open-at-shutdown.md)
- [One shared constant got a healthy Node room with equal rows refused](one-shared-constant-refuses-a-healthy-room-with-equal-rows.md)
- [One `record` that held half a line got other servers' rooms refused](one-stuck-recorder-refuses-other-servers-rooms.md)
- [One Yjs document broke the recorder's close](one-yjs-document-breaks-the-recorders-close.md)
- [A healthy room was refused if its reducer read an optional field of an instance](optional-field-of-an-instance-refuses-a-healthy-room.md)
- [An order was named at an end that an unlinked restore went on from](order-at-an-end-that-an-unlinked-restore-continues.md)
- [A page names a skip, though the parent came later in records that are lost](page-calls-a-lost-late-parent-skipped.md)
- [Pages that misled a new reader](pages-that-misled-a-new-reader.md)
- [A pair agreed while a resync's source was unsent](pair-agrees-while-a-resyncs-source-is-unsent.md)
- [A plain culprit on a large key took minutes](plain-culprit-on-a-large-key-takes-minutes.md)
- [A class with a private method made its values gaps](private-method-makes-a-value-a-gap.md)
- [`rebuild` dropped the history of a Yjs document with `gc: false`](rebuild-drops-a-yjs-documents-history.md)
- [`rebuild` dropped an event that the fixed reducer defers](rebuild-drops-an-event-that-the-fix-defers.md)
- [`recorder.close()` closed logs with no last check](recorder-close-skips-the-last-check.md)
- [One failed write to Redis killed the manual's Hocuspocus server](redis-error-kills-the-guides-server.md)
- [The reducer was given no state at all](reducer-is-given-null-for-a-whole-state-that-has-expired.md)
- [A reducer that went by a map's order got a healthy replica blamed](reducer-with-two-outcomes-gets-a-replica-blamed.md)
- [The Redux reducer command counted its own decoy](redux-decoy-is-counted-and-blames-a-sound-replica.md)
- [The Redux guide's server stripped every action's `meta`](redux-guide-strips-meta.md)
- [A healthy Redux room got `misapplied` when an event asked whether a collection was empty](redux-last-member-removed-blames-a-sound-replica.md)
- [A healthy Redux room got `misapplied` if a member was `null`](redux-null-member-blames-a-sound-replica.md)
- [One `Date` in a Redux collection made a guess of all its events](redux-one-date-blinds-its-whole-collection.md)
- [An `ImmutableLog` kept a copy of the state for each rejected event](redux-rejections-each-keep-a-copy-of-the-state.md)
- [A Redux replay had the state's upper fields in the order of `keys`](redux-replay-orders-fields-as-keys-lists-them.md)
- [Three slow Redux events left gaps in every room with a `null` member](redux-slow-events-leave-gaps-in-every-room-for-good.md)
- [A Redux event that summed a collection's members got a sound replica blamed](redux-sum-over-members-blames-a-sound-replica.md)
- [`ImmutableLog` hung its server, on a reducer that always ends](redux-trial-run-hangs-the-server.md)
- [A refusal suggests queries that the same silence refuses](refusal-suggests-queries-that-the-same-silence-refuses.md)
- [After 1,001 rejected events every load was a gap](rejected-events-make-every-load-a-gap.md)
- [Rejecting every event passed for a fix just after a load](rejecting-all-still-fixes-a-loaded-room.md)
- [The released reducer got a healthy replica blamed for a right rejection](released-reducer-blames-a-right-rejection.md)
- [A Date that only a replay met split a healthy room](replay-meets-a-date-and-splits-a-healthy-room.md)
- [`compare` and `rebuild` missed a new build's read from a copied collection](replay-misses-a-read-from-a-copy.md)
- [A restarted recorder laid its own run after a later one](restarted-recorder-lays-its-own-run-after-a-later-one.md)
- [A resync erased a rejected event](resync-erases-a-rejected-event.md)
- [A roll call waited for a silent node if the rows were read meanwhile](roll-call-waits-if-the-rows-are-read-meanwhile.md)
- [A rollback after a rejected event got a healthy replica named](rollback-after-a-rejection-blames-a-healthy-replica.md)
- [The runbook says that a restart settles a crashed server](runbook-says-a-restart-settles-a-crashed-server.md)
- [Two logs of one name were woven into one, and a healthy replica was blamed](second-node-log-of-a-name-blames-the-healthy-replica.md)
- [Replicas whose Sets differed got `agree`](set-in-a-value-is-recorded-as-empty.md)
- [A change through a shared default object left no gap](shared-default-object-is-called-a-drift.md)
- [Two keys that hold one object got a drift named among equal replicas](shared-object-gets-a-drift-named.md)
- [A deleted ShareDB document got a healthy room refused](sharedb-delete-refuses-a-healthy-room.md)
- [A ShareDB document whose root is a list got a healthy server named](sharedb-list-blames-a-healthy-server.md)
- [ShareDB's wiring ended events in the wrong place](sharedb-rollback-leaves-a-second-gap.md)
- [A Node snapshot missed a rejected event that came before its rejected parent](snapshot-misses-a-rejected-child.md)
- [A snapshot spent a deferred event](snapshot-spends-a-deferred-event.md)
- [A reducer that goes by the order of fields got the healthy replica blamed](sorted-fields-blame-the-healthy-replica.md)
- [Watching for a class's members made `shift` slow](spied-list-makes-replay-quadratic.md)
- [After a drift and a hash-only check, `state --key` reads the whole lineage](state-of-one-key-reads-the-whole-log-after-a-drift.md)
- [A stored instance or Date got an order split refused](stored-instance-or-date-refuses-an-order-split.md)
- [A tenant's sweeper that goes back to eaa506e6 pages again](tenants-sweeper-that-goes-back-pages-again.md)
- [Three rooms with drifts each got two answers](two-answers-to-one-room-of-drifts.md)
- [A wrong rejection passed for right once another event had had its effect](two-late-rejections-agree-over-a-fault.md)
- [Two rejected ids still split a healthy room](two-rejected-ids-still-split-a-healthy-room.md)
- [An instance that was never converted cast doubt](unconverted-instance-casts-doubt.md)
- [A field that was `undefined` got a sound replica blamed](undefined-field-blames-a-sound-replica.md)
- [An event that never ended dropped every check, with no gap](unended-event-drops-every-check-with-no-gap.md)
- [A bound before a failover names a parent that was in flight at a seal](until-before-a-failover-names-a-parent-in-flight.md)
- [A Date that is never read gets an order split refused](unused-date-refuses-an-order-split.md)
- [During an upgrade, `bisect` agreed once an old recorder was paused](upgrade-agrees-over-a-paused-old-recorder.md)
- [During an upgrade, `bisect` agreed over a split that waited in an old recorder's spool](upgrade-agrees-over-an-old-recorders-spool.md)
- [During an upgrade, a healthy replica that moved was named for `skipped`](upgrade-blames-and-pages-a-replica-that-moved.md)
- [After an upgrade, closed rooms stayed refused though no old program ran](upgrade-refuses-closed-rooms-after-old-programs-have-gone.md)
- [Waiting checks got a server's other rooms refused](waiting-checks-refuse-a-servers-other-rooms.md)
- [Whole states ignored a rejection that threw](whole-states-ignore-a-rejection-that-threw.md)
- [Yjs: with 13.6.8 or older, which the package admits, every nested type throws and is never sent](yjs-13-6-8-throws-at-every-nested-type.md)
- [The check that `bisect` asked of a Yjs replica gave a stale hash](yjs-asked-check-gives-a-stale-hash.md)
- [Yjs: in a CommonJS server, recording breaks the replicas' text, and a healthy event is blamed](yjs-commonjs-app-loses-text-and-is-blamed.md)
- [`doc.destroy()` in an observer loses the last edit, and gives a false drift](yjs-destroy-in-an-observer-is-a-false-drift.md)
- [An edit in an earlier `afterAllTransactions` listener gets a healthy event named](yjs-edit-in-an-earlier-listener-blames-a-healthy-event.md)
- [A Yjs edit that only split an emoji got the next event blamed](yjs-edit-that-only-splits-an-emoji-blames-the-next-event.md)
- [Yjs: events that arrive after `doc.destroy()` give a healthy room a split](yjs-event-after-destroy-is-a-false-split.md)
- [Yjs: the hash doesn't cover where a tombstone lies, so an innocent event is named, or different documents agree](yjs-hash-misses-where-tombstones-lie.md)
- [Yjs's hourly snapshot hid a change in place](yjs-hourly-snapshot-hides-a-drift-or-blames-the-loader.md)
- [An object changed in place on a lone server gets `agree`, where the docs promised a `drift`](yjs-in-place-change-on-a-lone-server-is-never-reported.md)
- [A Yjs log that opened during a backlog got no snapshot, and its room agreed over a split](yjs-log-that-opens-in-a-backlog-gets-agree-over-a-split.md)
- [A Yjs list of members died with `record`](yjs-members-die-with-record.md)
- [A Yjs log that had only listed its members stayed open](yjs-members-leave-a-log-open.md)
- [Yjs: a 100 KB document with a long history of deletions kills the server that records it](yjs-much-rewritten-document-crashes-the-server.md)
- [Yjs: an object changed in place gets an innocent event named as `misapplied`](yjs-object-changed-in-place-blames-next-event.md)
- [Yjs: an observer's write under its transaction's origin is never sent, and an innocent event is blamed](yjs-observer-write-under-the-same-origin-is-lost.md)
- [Yjs: a small document that has been opened 2,000 times gets no verdict for minutes, and isn't swept](yjs-often-opened-document-takes-minutes.md)
- [Yjs: loading a recorded subdocument from its snapshot leaves a gap in its parent's log](yjs-recorded-subdocument-leaves-its-parent-a-gap.md)
- [A Yjs split never healed after a resync](yjs-resync-never-heals.md)
- [A Yjs document that was stored after `recorder.close()` got its room refused for good](yjs-save-after-recorder-close-refuses-the-room-for-good.md)
- [`replica.save()` in a Yjs handler has the next loader blamed for a drift](yjs-save-in-an-update-handler-blames-the-next-loader.md)
- [A save in an `update` handler drops a client's early update from the stored document](yjs-save-on-a-peers-update-drops-an-early-one.md)
- [Yjs: `replica.save()` in the document's `update` handler gives a healthy room a drift at each edit](yjs-save-on-update-gives-false-drifts.md)
- [A Yjs replica skipped a check that `bisect` asked for](yjs-skips-an-asked-check-and-a-drift-agrees.md)
- [A Yjs snapshot found a drift, and logged nothing](yjs-snapshot-finds-a-drift-and-logs-nothing.md)
- [Yjs: an early update in a stored document is dropped at the next store, splits the replicas, or gets a false culprit](yjs-stored-early-update-is-dropped-or-blamed.md)
