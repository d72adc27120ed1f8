# The documented limits, one by one

A model went through every place where the docs of release 34e9928 promised less than the brief (W1 to W43), and through the limits in the project's own records (K1 to K110). It asked of each whether a default can give a wrong answer, lose data or leak it. A K that is missing here was reproduced, and has a file in [bugs](bugs).

This was mostly reading: of the docs, and of each linked bug's status. W22, W25's cut file and K74 were tried on the program. "Twins" means that two pasts leave the same records and need different answers. Each bug's own file says whether it is still open.

| Entry | The limit | Result | Where it stands |
| --- | --- | --- | --- |
| W1, K10 | One node, or a local folder, acknowledges one copy | Not a default | `up` starts three nodes, and `--local` must be asked for. Damage there is refused, and never answered over. |
| W2 | A rollback that no witness sees | Twins | [rolled-back-machine-hides-saved-split](bugs/rolled-back-machine-hides-saved-split.md) |
| W3, K4 | Two copies during a refill, and one after `remove --lost` | Not a default | A saved record is on two disks. `--lost` must be given, and is refused for a node that answers. |
| W4, K5 | Two writers make a range `chain` | Refusal | Both sides stay stored, and `dump --run` prints each. |
| W5, K7 | Automatic positions move on after a late tail | Kept | No record is lost or reordered. The other way is to make a writer wait for a dead one's spool. Pages [follow the move](bugs/late-tail-moves-a-pages-hash-to-another-state.md). |
| W6, K6 | Records expire | Fixed where it was early | [set-retention-shortens-without-flag](bugs/set-retention-shortens-without-flag.md), [late-tail-expires-with-the-records-after-it](bugs/late-tail-expires-with-the-records-after-it.md), [a-peers-floor-hides-a-late-tail](bugs/a-peers-floor-hides-a-late-tail.md). An equal copy of a position still goes with the first. |
| W7, K2, K3 | The spool can lose what isn't acknowledged | Fixed in part, twins | [spool-damage-loses-records-untold](bugs/spool-damage-loses-records-untold.md), [spool-entries-outlive-their-head](bugs/spool-entries-outlive-their-head.md), [spool-without-headers-stays-for-good](bugs/spool-without-headers-stays-for-good.md). [A new container](spool.md#is-a-new-container-a-kill) leaves no trace of its last appends. The loss reads as `unflushed` or a gap if a node knew the run. |
| W8 | The reducer must be deterministic, and keys listed | A premise | A reducer that fails its trial is refused as `reducer`. |
| W9 | `replay` starts again from recorded values | Fixed in part | [replay-differs-from-cat-after-a-whole-check](bugs/replay-differs-from-cat-after-a-whole-check.md), [replay-gives-wrong-hashes-if-a-late-log-opens-with-a-check](bugs/replay-gives-wrong-hashes-if-a-late-log-opens-with-a-check.md). After a gap `cat` exits 3. One lead is open. |
| W10, K11-K15, K45-K47 | Long runs find failures | Open | The seeds are in [Open leads](open-leads.md). |
| W11, K30 | A reducer that is wrong on a rare operation | See the bug | [reducer-wrong-on-a-rare-operation-blames-the-healthy](bugs/reducer-wrong-on-a-rare-operation-blames-the-healthy.md) |
| W12, K43 | Marks of another reducer | See the bug | [marks-of-another-reducer-hide-a-split](bugs/marks-of-another-reducer-hide-a-split.md) |
| W13, K36 | A drift has no event, and a disputed split no replica | No wrong answer | The report names less, and says so. |
| W14, K32, K38, K42 | Replicas that are wrong alike, and differences that go away | By definition, and fixed | Replicas that never differ have no split. The rest was [two-healed-drifts-in-a-partition-pass-for-shared](bugs/two-healed-drifts-in-a-partition-pass-for-shared.md). |
| W15, K41 | A lost message gives `agree` with `behind` | Twins | It has the records of one that is still on its way. The sweeper lists it once it has lasted. |
| W16, K31, K33-K35 | Blame where no log can decide | Twins, and a bug | [The twin rooms](real-states.md), and [cascade-after-a-drift-is-called-misapplied](bugs/cascade-after-a-drift-is-called-misapplied.md) |
| W17, K37 | `agree` over a drift whose records are lost | Twins | The same, and [blind-start-hides-a-healed-split](bugs/blind-start-hides-a-healed-split.md) |
| W18, K87-K100 | What the checkers excuse | Narrowed | What is left is under [Checkers that excuse too much](open-leads.md#checkers-that-excuse-too-much). This pass removed none. |
| W19, K16, K17 | Limits that decided answers | Fixed | [healthy-room-of-300-cards-cannot-be-proved](bugs/healthy-room-of-300-cards-cannot-be-proved.md), [drift-70000-events-before-a-late-log-agrees](bugs/drift-70000-events-before-a-late-log-agrees.md) |
| W20, K51 | `--quick` and bounds leave splits out | Not a default | [quick-names-a-split-from-before-since](bugs/quick-names-a-split-from-before-since.md) was wrong even so. |
| W21, K85 | A case doesn't prove "earliest" again | No wrong answer | It repeats its query's. [check-fix-ignores-lasting-split](bugs/check-fix-ignores-lasting-split.md) is fixed. |
| W22, K8, K29 | Numbers of up to 17 digits are rounded to a double | Open, in part twins | See below. |
| W23, K25, K44 | Real splits that get only a refusal | Refusal | [whole-state-two-faults-refused-as-reducer](bugs/whole-state-two-faults-refused-as-reducer.md) is fixed. A spoiled restore with no provenance is the twin of [an unheard run](bugs/unheard-repeat-is-called-drift.md). |
| W24, K39 | Only what is missing in the range refuses | Fixed | [agree-on-expired-time-range](bugs/agree-on-expired-time-range.md), [since-position-passes-over-gap-in-range](bugs/since-position-passes-over-gap-in-range.md), [export-since-agrees-over-a-drift-if-a-log-has-a-later-gap](bugs/export-since-agrees-over-a-drift-if-a-log-has-a-later-gap.md) |
| W25, K21, K27 | A seal or an `end` closes a log | Fixed, and twins | [agree-over-a-sealed-log-does-not-say-so](bugs/agree-over-a-sealed-log-does-not-say-so.md), [seal-joins-two-writers-into-a-false-split](bugs/seal-joins-two-writers-into-a-false-split.md). A file that is cut inside a line leaves its logs unclosed. One that is cut between lines is a whole shorter file. |
| W26, K23, K24 | A run that no node has heard | Fixed in part | [agree-over-unheard-move](bugs/agree-over-unheard-move.md), [agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server](bugs/agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server.md) |
| W27, K20, K22 | Two writers that overlap briefly, and wrong clocks | Fixed in part | [short-overlap-of-two-writers-is-a-false-split](bugs/short-overlap-of-two-writers-is-a-false-split.md), [clock-set-right-between-restarts-misorders-runs](bugs/clock-set-right-between-restarts-misorders-runs.md) |
| W28, K49 | An unknown end is a gap of one position | Refusal | Nobody knows its length. |
| W29, K18, K52 | Rot that nobody has read | Fixed | [rot-in-a-large-export-goes-unnoticed](bugs/rot-in-a-large-export-goes-unnoticed.md), [fork-with-a-rotten-side-agrees](bugs/fork-with-a-rotten-side-agrees.md). A node checks each block that it serves. |
| W30, K26 | What a writer still buffers | See the bug | [agree-while-the-split-waits-in-the-writers-buffer](bugs/agree-while-the-split-waits-in-the-writers-buffer.md); [close-overlooks-the-catch-up-queue](bugs/close-overlooks-the-catch-up-queue.md) is fixed. |
| W31, W42, K56, K76-K78, K84 | Capture can lag | Refusal | Queries are refused meanwhile: [acks-lag-after-an-outage](bugs/acks-lag-after-an-outage.md), [capture-falls-behind-past-its-capacity](bugs/capture-falls-behind-past-its-capacity.md) |
| W32 | A query with no bound ends at what is flushed | Fixed | `agree` waits for capture to pass its start. So do [diff and show](bugs/diff-and-show-answer-from-unflushed-window.md). |
| W33, K9, K48 | A dead recorder's rooms are refused, and live input drops a bad line | Refusal | [one-stuck-recorder-refuses-other-servers-rooms](bugs/one-stuck-recorder-refuses-other-servers-rooms.md) is fixed. A dropped line is told, and is a gap. |
| W34-W37, W41, K57-K62, K79 | Queries that are slow | Cost only | [an-unswept-room-takes-a-full-scan](bugs/an-unswept-room-takes-a-full-scan.md), [until-inside-a-partition-replays-it-all](bugs/until-inside-a-partition-replays-it-all.md), [some-rooms-cost-seconds-or-gigabytes](bugs/some-rooms-cost-seconds-or-gigabytes.md) |
| W38, K81 | Past 1,000 gaps a room isn't swept | Refusal | It is listed as failing. |
| W39, K54 | A Go reducer can kill the sweeper | Fixed | [go-reducer-overflow-kills-every-sweeper](bugs/go-reducer-overflow-kills-every-sweeper.md) |
| W40, K80 | Splits that are listed late | Cost only | [some-splits-are-listed-late](bugs/some-splits-are-listed-late.md) |
| W43, K63-K66 | One more fault stops answers or saving | Refusal | [disk-out-of-inodes-makes-the-node-reopen-for-ever](bugs/disk-out-of-inodes-makes-the-node-reopen-for-ever.md) and [disk-frozen-at-the-start-stops-all-saving](bugs/disk-frozen-at-the-start-stops-all-saving.md) are fixed. After a failed fsync the disk can't be trusted. An emptied node that voted without all its peers would hide records. |
| K19, K28, K40, K50 | Late tails, old spools, late parents and young rooms | Fixed | [late-run-during-a-query-crashes-bisect](bugs/late-run-during-a-query-crashes-bisect.md), [old-spool-after-empty-runs-is-a-false-content-split](bugs/old-spool-after-empty-runs-is-a-false-content-split.md), [until-calls-a-late-parent-skipped](bugs/until-calls-a-late-parent-skipped.md), [young-room-is-no-such-room](bugs/young-room-is-no-such-room.md) |
| K53 | Yjs hashes have 52 bits | Kept | They guard against accidents. [yjs-hash-misses-where-tombstones-lie](bugs/yjs-hash-misses-where-tombstones-lie.md) is fixed. |
| K55, K67 | Growth without bound | Fixed in part | [missed-packs-take-memory-without-bound](bugs/missed-packs-take-memory-without-bound.md), [feed-of-changed-rooms-has-no-bound](bugs/feed-of-changed-rooms-has-no-bound.md), [a-refill-lists-all-that-it-lacks](bugs/a-refill-lists-all-that-it-lacks.md). Names, claims and marks still outlive their records. |
| K68, K69, K82, K83 | A stall seen once, nested retries, a repeated post, `status`'s exit code | No loss, no wrong answer | The stall was not looked for again. |
| K70 | A recorder's credential can add to or fork any log | Kept | Any server may take over any replica, so the nodes can't tell a false writer from a true one. It reads no record and deletes none, and a fork is refused. |
| K71 | The authority can't be revoked | Kept | Nothing outranks it. Other credentials [stop at once](bugs/revoked-recorder-behind-a-slow-link-goes-on-writing.md). |
| K72 | Metrics on every interface | Fixed | [units-serve-metrics-to-any-host](bugs/units-serve-metrics-to-any-host.md). A node's own port answers nothing without a credential. |
| K73 | Erasing leaves copies | Fixed on the nodes | [erased-room-stays-in-spare-log-files](bugs/erased-room-stays-in-spare-log-files.md), [erased-room-back-from-hot-backup](bugs/erased-room-back-from-hot-backup.md). Names can stay in logs and in the index's bookkeeping, and the cluster can't reach exports or spools. |
| K74 | Data lies unencrypted | Kept | Under a umask of 022, no file of `up`, an export, a case or a page was open to another user. The default post, the logs and the metrics had no payload, and no log or command line had the webhook's address. |
| K75 | Stale dependencies | Fixed | The three are at their newest releases. No database of vulnerabilities was at hand. |
| K86, K101-K110 | False sentences in the docs, and what was never run | In part | The tests behind `-mounts` and `-many-splits` pass, and [upgrades](../docs/testing.md#upgrades) have tests. The macOS spool has still never run. |

## The limits that were wrong answers

A wrong answer may stay only as a limit that is ruled so, with twins, and in words that are true of both. A model read each test that [Limits](../docs/limits.md) names for that.

| Limits | The ruling | What the report says |
| --- | --- | --- |
| A writer's buffer, half a line, a broken line, a proxy's close, a power cut, a server that was never heard | An answer covers its logs to the ends that it names | Those ends, "not logged yet", `unheard`. Of an unheard repeat: "No recorded event is to blame". |
| A rolled-back volume, a restore of all nodes, a first folder | One lost node is the promise | "No split in the records read", and "no such room was found" |
| Where retention begins, a difference that heals there, a silent log under `--until` | Each answer is true of its range | `begins`, and where the silent log ends |
| Overlapping writers, an undated run | Only values join two runs | No culprit, and a note on the clock |
| A reducer that sides with a minority, a diverted cascade, a page's lost parent, an outvoted replica | The split is sure, and its reading isn't | Both readings |
| Another reducer's marks, rounded decimals, a drift that no record gives | By definition | The note on `--exhaustive`, and `last_checks` |
| A drift at an unchecked snapshot | A guess never convicts | No replica |
| An expired drift, a cold one, a passing difference, a hidden write, the Yjs clash | A true refusal is no bug | "Aren't known to be equal", or that replay can't say why |

Five were in untrue words: "the logs hold" after a rollback or a restore of all, "no such room" from a first folder, "no event is to blame" for an unheard repeat, and missing state for the Yjs clash. No words were true of another cluster's old backup, so [that is refused](bugs/foreign-data-folder-accepted.md). The cap of 64 incidents has no twins, since it is a stated count and no doubt.

## Numbers of 16 and 17 digits

Two replicas that store `12345678901234.567` and `12345678901234.566` get `agree`, since both round to one double. That is wrong for a product with decimal numbers, and it must write them as strings.

Part of it can't be decided: `0.1` and `0.10000000000000001` are two printers' forms of one double, or two decimals. The example above could be, since no printer gives its first number. But the rounding comes before the chain and the state hash, and applies to a reducer's answers too. A narrower rule would so make a right reducer fail on records that are already stored, unless each run said which rule it has. That was not built.
