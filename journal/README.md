# Journal

Why splitpoint is built as it is: each problem, the options with their numbers, what failed and which guesses were wrong.
An entry's figures are of the code at that time, mostly on a shared machine. The current ones are in [Performance](../docs/performance.md).
The designs that lost are in [experiments](../experiments).

[bugs](bugs/README.md) has a file for each bug that testing has shown: who found it, its cause, its fix and its test. One with no status is fixed. A "find's script" is its tester's reproduction, which isn't in this repository. [Open leads](open-leads.md) has what is only suspected, and the `leads-` files how the others ended. [Some scripts are left out](scripts-left-out.md), and [What the fixes cost](cost-of-the-fixes.md) has their price.

[The closing checks](closing-checks.md) say how the last fixes were tried.

Start with [Why this is a cluster](why-a-cluster.md) and [The verdict's core](verdict-core.md).

That core replaced the first one, which compared pairs of replicas in windows. These entries tell of the first:

| Entry | Superseded | What still holds |
| --- | --- | --- |
| [The earliest split](earliest-split.md) | Pairs, windows and their rules | Why every event needs one look, and what bisection is kept for |
| [A cold query](query-cost.md) | Its figures, by [the new costs](verdict-cost.md), and ranges that end in a partition | Seeks, read-ahead and round trips |
| [A verdict with nothing swept](unswept-scan.md) | Its figures, and the parallel scan of windows | Why a scan can't stop early |
| [What sweeping costs](sweeper-cost.md) | The skim, by the pass; the reducer's identity, by the exam | Why a healthy room's visit must be cheap |
| [The oracle](oracle.md) | The oracle and its failing rooms, by [real states](real-states.md) | Its scenarios, and the kinds of mistake that they catch |

| Finding the culprit | The question |
| --- | --- |
| [The verdict's core](verdict-core.md) | What replaced windows and look-backs, and which rules failed on the way? |
| [One gate, which can only refuse](the-gate.md) | What becomes of a culprit that rests on a guess, and what does each premise cost? |
| [Proving a start](proving-a-start.md) | What may be said of a log with no opening restore? |
| [Loaders](loaders.md) | Who is named when a snapshot passes between replicas: blank logs, migrations, unchecked sources? |
| [Unknown healing](unknown-healing.md) | What does a report say where no record proves a healing? |
| [Short cuts](short-cuts.md) | When does an answer from marks and rounds stand, and when is the whole history examined? |
| [Short rooms](short-rooms.md) | What did the campaign's rarest wrong answers assume? |
| [The last false splits](last-false-splits.md) | Which were the verdict's mistakes, and which the judge's? |
| [Proofs of healing](proofs-of-healing.md) | Which few proofs may make `healed` true or false? |
| [Merges and links](merges-and-links.md) | What may rest on a restore's source that is only inferred? |
| [Naming an incident](naming-an-incident.md) | How does an alert point at a split that isn't its room's earliest, and when does it resolve? |
| [Incidents that outlive their records](kept-incidents.md) | Where do past incidents lie, what is kept of them, and what goes first? |
| [A drift's cause](drift-causes.md) | What makes one in-place sort in many rooms one group? |
| [From the alert to the fix](on-call-walk.md) | Do the docs alone lead there, and what content outlives retention? |
| [Finding and mending damaged rooms](compare-and-rebuild.md) | How is a record replayed once for all replicas, which difference is first, and when is a rebuilt state sure? |
| [A change that is meant](expected-splits.md) | How does an intended split page nobody while a fault in its key does, and what does it cost? |
| [Answers in a browser](serve.md) | How does `serve` share the commands' code, list 10,000 incidents in time, and mask values? |
| [Two readings](two-readings.md) | What does it say where the event is sure and its kind isn't, and how far does an answer reach? |
| [What the verdict's core costs](verdict-cost.md) | What made it linear, how is a stretch that never closes kept small, and where is it dearer than before? |
| [Workers for the pass](pass-workers.md) | What may the pass's goroutines write, and did restructuring it change anything? |
| [The sieve](the-sieve.md) | How does an unswept pass use all cores, and what shows that it changes no state? |
| [The verdict's stages](verdict-stages.md) | In which order is a verdict worked out, what may each stage ask, and why did the sweeper stay? |
| [The big room on the second core](big-room.md) | What do 400 million events and full load show on real machines, and how were the targets met? |
| [The earliest split](earliest-split.md) | What does "earliest" mean when splits heal, and why isn't bisection enough? |
| [A cold query](query-cost.md) | Where do a verdict's time, replays and bytes go? |
| [The baseline](baseline.md) | What are later commits compared with? |
| [Figures of earlier releases](earlier-figures.md) | What was measured at scale, run by run? |
| [Sharing and pacing the sweep](sweeping-service.md) | Which sweeper visits a room, and when, with no leader? |
| [From a bad deploy to one alert](alerts.md) | What stops a hung reducer from stalling every room, and how is each incident posted once, in its group? |
| [Listing the splits after the first](later-splits.md) | Which later splits may be only the first one again, and what does leaving them out cost? |
| [Posting suspects](posted-suspects.md) | How does a split that the gate doubts still page, with nobody blamed? |
| [Repeating alerts](repeated-alerts.md) | How does a page outlast a restart of Alertmanager, or of the sweeper? |
| [Streaming blocks to the sweeper](streaming-blocks.md) | Which rooms need no visit, and what does the sweeper still spend? |
| [A stream that keeps up](a-stream-that-keeps-up.md) | What did the sweeper wait for at the peak, and what does a record cost it? |
| [The sweeper's long day](the-sweepers-long-day.md) | What grew without bound in the sweeper, what do its visits cost the nodes, and what keeps it from its targets? |
| [The stream goes on](the-stream-goes-on.md) | How does a room stay in the stream through a lost server, a thousand moves or a split? |
| [The sweeper's driver](the-sweepers-driver.md) | Where does the verdict end and a visit begin, and why do the stages no longer ask who calls? |
| [What sweeping costs](sweeper-cost.md) | What can be done about a flat profile? |
| [State, differences and alerts](inspecting-rooms.md) | How is a state printed when none is stored? |
| [From a page to its event](pages.md) | How are two hashes found, and how is a week of pages judged? |
| [Reducers as commands](reducer-commands.md) | What if the command doesn't flush, or answers twice? |
| [Lines with no position, and Node](node.md) | How does a writer that can't count learn what is saved, and name a snapshot? |
| [Rejections in their true order](rejections-in-order.md) | When does the Node package record an event that was rejected, and may come again? |
| [Yjs](yjs.md) | How is a document with no content hash hashed after every event, and what of changes that no event holds? |
| [Keeping a whole state loaded](whole-states.md) | How does a replay branch without copying the document? |

| Capture | The question |
| --- | --- |
| [Why this is a cluster](why-a-cluster.md) | Why not files beside each replica? |
| [Canonical JSON](canonical-json.md) | Why not RFC 8785? |
| [Which decimals are printed doubles](printed-doubles.md) | What do printers of doubles give, and how does a run say which numbers it rounds? |
| [What `record` may say about its input](record-input.md) | When is a pipe drained, and whose was a broken line? |
| [The spool](spool.md) | How does an append take no system call, outlive a kill, and never wait for a full or frozen disk? |
| [From the spool to the nodes](recorder-pump.md) | How does one recorder serve many quiet logs and a hot one? |
| [One flow controller](one-flow-controller.md) | What decides how much goes to which node, and what a run does next? |
| [Sending bundles](sending-bundles.md) | Who leads a room, and how does a node take many small appends? |
| [What a recorder costs](recorder-cost.md) | Where did 49 GB go, and why was a quiet log five times as dear as a hot one? |
| [Making a deploy cheap](deploys.md) | Why did opening logs again take ten times as long as opening new ones? |
| [Openings](openings.md) | How did an opening and a close come from 26 calls to none of their own? |
| [One scheduler, and shedding](one-scheduler.md) | Which of a node's work goes next, and which rooms wait past its capacity? |
| [Shedding with few recorders](shedding-with-few-recorders.md) | How is an overload seen when its queue lies in the recorders? |
| [A recorder's cost with large values](recorder-large-values.md) | Where does its CPU go with real JSON, and why didn't it fall to a third? |
| [One call at a snapshot](snapshots.md) | Who knows a snapshot's cut and position, if nothing may wait? |
| [Checks that the recorder asks for](periodic-checks.md) | How is a host's state hashed at intervals, and never at the wrong position? |
| [Saved in two zones](zones.md) | How does a recorder that counts nodes come to save in two zones? |
| [Doing without a zone](doing-without-a-zone.md) | When may a reader, a roll call or a vote leave a whole zone out? |
| [Choosing nodes](choosing-nodes.md) | Why did help for slow nodes make them slower, and what kept an outage's backlog waiting? |
| [Guesses and healing](guesses-and-healing.md) | Which guesses still supported a name or a healing, and when does a rollback heal nothing? |
| [The closing rooms](closing-rooms.md) | How many generated rooms got a wrong answer on the last code, and why? |
| [The closing runs](closing-runs.md) | How are the two largest benchmarks run, what did one machine show, and what is left for many? |
| [The closing checks of v0.7](last-checks.md) | Which checks ran on the last code, and which failed? |
| [The day on separate machines](the-day-on-separate-machines.md) | Which cluster holds the whole day through real recorders, for how long, and how far toward ten times? |
| [Sharding](sharding.md) | By room, or by server? What did twelve and fifty machines show? |
| [Transport](transport.md) | Framed TCP or gRPC? |
| [Quorums and runs](quorums-and-runs.md) | How do readers meet all that is saved, without consensus? |
| [Runs without fences](runs-without-fences.md) | Where does a late tail go, if the next run has taken its positions? |
| [Repair](repair.md) | How do nodes compare copies, and when may one vote again? |
| [Restarts and refills at the full load](repair-under-load.md) | What may a restart skip, and what limits a refill? |
| [Healing without an operator](healing.md) | Who may move a dead node's rooms while the authority is offline, and when may an emptied node vote? |
| [Lost disks and changed maps](lost-disks.md) | When does an acknowledgement stop counting, whom must a wiped node hear, and when may a node expire records? |
| [Silent recorders](silent-recorders.md) | How does a node show a recorder that it no longer hears? |
| [Runs that no node knows](unheard-runs.md) | Which answers should a silent recorder refuse, and what joins two runs? |
| [Splitting the node](node-split.md) | Which parts has the node, why were its tests slow, and where did each file go? |
| [Rolling upgrades](rolling-upgrades.md) | How does a cluster change formats a node at a time, and what stops a release that can't be changed? |
| [Proving a disk](proving-a-disk.md) | Who can say that a volume hasn't been rolled back? |
| [Changing the map](membership.md) | Gossip, Raft or neither? |
| [Operators and credentials](operators.md) | Who may seal, and where is the list of credentials kept? |

| Storage and files | The question |
| --- | --- |
| [A node's storage](node-storage.md) | Our own blocks, or Pebble for everything? |
| [Splitting the store](splitting-the-store.md) | Which parts has the store, what did that cost, and where did each file go? |
| [Merging cold history](merging-cold-history.md) | How do small scattered blocks become files sorted by room, safely, and what does that gain? |
| [What a node spends on a record](ingest-cost.md) | How does one node take 1.25M records a second from 240,000 logs? |
| [How much three small nodes can take](node-capacity.md) | Why did a node that had fallen behind stay behind, and can the homes share their work? |
| [Failing disks and moving floors](failing-disks.md) | How does a node start on a full or unreadable disk, and a reader tell expiry from loss? |
| [A value at rest](value-at-rest.md) | Left to the compressor, or stored once? |
| [The local folder](local-folder.md) | How does a single copy show that it was shortened? |
| [The exported file](exported-file.md) | How is a huge file written at disk speed, and refused for one bad byte? |
| [One range for every reader](ranges.md) | What does a bound mean on each log, and what must a bounded export keep? |
| [One way to read a room](one-way-to-read.md) | Who waits and begins again when a room changes under a reader? |
| [What an export may say](what-an-export-may-say.md) | How does a file avoid answers that its source would not give? |
| [Cases](cases.md) | What must a small file hold to prove a culprit again? |

| Checking and measuring | The question |
| --- | --- |
| [A quick check](quick-checks.md) | What can be checked before each commit, and how is a move shown to change no answer? |
| [The generator](generator.md) | How is the truth known for 400 million events? |
| [The oracle](oracle.md) | What did 100,000 rooms catch in the first core? |
| [Judging by real states](real-states.md) | What checks the definition itself, and what checked that? |
| [Rooms with habits](rooms-with-habits.md) | Which blind spots did the campaign lose, what does its judge still let through, and what did it find? |
| [The wider campaign](wider-campaign.md) | What do late captures, blank logs, migrations and strangers show, and which allowances did the judge lose? |
| [Skips, ranges and ranking](skips-and-ranking.md) | Why did rooms with nothing lost still get wrong answers? |
| [Erasing a room](erasing.md) | How does a room leave every disk, and stay away? |
| [Fault simulation](fault-simulation.md) | What did seeded faults under the real code find? |
| [Faults that meet](faults-that-meet.md) | Does it find the losses that take two ordinary things at once? |
| [Capture's faults on the released code](against-the-release.md) | Does each test fail without its fix? |
| [The independent check](independent-check.md) | Do the promises hold when seen from outside? |
| [A second reading of replaced checks](second-reading-of-replaced-checks.md) | Is each check that the fixes after 98968dba replaced as strict as before? |
| [The fleet's day](the-fleets-day.md) | How many pages get their answer through deploys and sick servers, and why do the rest miss? |
| [The load generator](measuring.md) | How does a benchmark avoid measuring itself? |
| [Honest questions](honest-questions.md) | Which questions and rooms does the verdict benchmark need, and where do their answers come from? |
| [Capture against the peer](capture-against-the-peer.md) | Why was NATS five times as fast? |
| [The capture benchmark](capture-benchmark.md) | How does one machine offer the peak to three nodes and a sweeper, with real payloads? |
| [One home opens](one-home-opens.md) | What keeps answers true while two of three nodes only log a record? |
| [The day's tail](the-days-tail.md) | What delayed acknowledgements through a kill and a return, and which fixed costs were worth removing? |
| [Taking packs cheaply](taking-packs-cheaply.md) | Where does a node's CPU go on a busy day, and why did bundles go? |
| [Spelling short records out](spelling-short-records.md) | Who turns them back into records, and what do reads, expiry and the merge pay? |
| [Cheaper reads](cheaper-reads.md) | Why do readers now spell short records out, and what on a node grew with a room's age? |
| [A store whose retention is full](a-full-store.md) | How do expiry, the index and a backlog get by on a full disk? |
| [Merging at the peak](merging-at-the-peak.md) | What do blocks, merges and expiry cost a node at the peak, and when do records stay short? |
| [Sending short records](sending-short-records.md) | Where are short records spelled out, what does a node do that lacks their values, and what does a recorder cost? |
| [Blocks that stand alone](blocks-that-stand-alone.md) | When does a block rest on no earlier one, and what does that cost? |
| [What a pack costs](a-packs-cost.md) | How near is a node to its floor for a pack, and what does the collector spend? |
| [Data paths that lost](data-paths-that-lost.md) | What did cells, deltas and rough blocks cost, and why aren't they built? |
| [Installing](installing.md) | What shapes the image and the chart, and how are they checked with no containers? |
| [Defaults](safe-defaults.md) | Which could lose or leak data? |
| [The documented limits](documented-limits.md) | Which of them let a default answer wrongly, lose data or leak it? |
| [A second reading](second-reading.md) | Were the checks eased for the coarse rules, and did ordinary rooms pay for them? |
| [A second reading of the last checkers](second-reading-of-the-last-checkers.md) | Which changed checkers were too lenient, and what became of each? |
| [One key's history](key-history.md) | How are logs lined up in bounded memory, and what counts as a first difference? |
| [Privacy](privacy.md) | How are credentials narrowed and reads logged, and how do marks lose their content but not their knowledge? |
| [An incident spares the service](an-incident-spares-the-service.md) | What keeps gaps, exports, a crowd of debuggers and a flood from hurting other rooms? |
| [A long past](a-long-past.md) | What do a week of records, many closed rooms and a year of deploys cost the present? |
| [An index of long logs](an-index-of-long-logs.md) | How do pages, diffs and start proofs stop reading whole logs, with the same answers? |
| [Working by what changed](working-by-what-changed.md) | How do restarts, new maps and new sweepers avoid going over all rooms? |
| [Retired logs](retired-logs.md) | What do logs that have closed and expired cost a reader? |
| [Ended logs](ended-logs.md) | What do thousands of moves cost a visit, a page and a head, and why aren't their logs folded? |
| [What an expired room leaves](stubs.md) | How does it shrink to a stub, and why has that no end? |
| [Live long rooms](live-long-rooms.md) | What still grew with a room that has an index, once it was live and full of faults? |
| [A prelude's keys](a-preludes-keys.md) | Why did a split in a live room of 400 million events read 57 MB? |
| [A reducer with two outcomes](a-reducer-with-two-outcomes.md) | How does a reducer that goes by a map's order get one answer on every run? |
| [Where a list of members was given](where-a-list-was-given.md) | Which of two lists is the later, and was a replica still a member at some record? |
| [One owner for who has left, and one for silence](roster-and-silence.md) | Where does a rule about a missing run, or a replica that moved, belong? |
| [One owner for each fact, and one place that decides](one-owner-for-each-fact.md) | How is the verdict split into packages, what keeps their values read-only, and which rules were merged? |
| [Late starts, and snapshots that may be copies](late-starts-and-copies.md) | Which rules mended the pinned wrong answers, and how many rooms still get one? |
| [A benchmark of the whole day](a-benchmark-of-the-whole-day.md) | How does the whole job fit one machine, and how much of it is held? |
| [Registered runs](registered-runs.md) | How is a room answered while some other server is silent? |
| [A page with no hashes](a-page-with-no-hashes.md) | How is a page answered beside a silent server, or after a crash, and which waits prove nothing? |
| [The time to a page's answer](time-to-a-page.md) | Which waits made the p99, which are left, and may the chart seal registered servers? |
| [A page's trips in a row](trips-in-a-row.md) | Which of a page's calls can go side by side, or not at all? |
| [Bounding a page](bounding-a-page.md) | Which faults made a page read a swept room's past, and which still do? |
| [Requiring a registry](requiring-a-registry.md) | Which fact lets a roll call do without a silent node? |
| [A generation is one life](a-generation-is-one-life.md) | How can anyone tell that a registry's database has lost rows? |
| [Where the time goes](where-the-time-goes.md) | How far is the whole day on separate machines from its limits, and what do the machines and the slowest pages wait for? |
| [The long day](the-long-day.md) | How do rooms get a week's past in a minute, and where does the time go with them? |
| [Visits by what is new](visits-by-what-is-new.md) | Which of a visit's reads went by a room's past, and what does a late tail keep? |
| [Collating and jumping](collating-and-jumping.md) | How does a pass cross calm history without decoding it, and what replaced the sieve? |
| [A week's room, unswept](a-week-unswept.md) | What kept a scan of hundreds of millions of events off its cores, and do its answers equal `--exhaustive`'s? |
| [Hard rooms](hard-rooms.md) | Why did a rollout, a long partition and large values cost many times their records, and what is left? |
| [A bound at a partition](a-bound-at-a-partition.md) | Where does the time go when `--until` falls inside a partition or just after one, and what could be spared? |
| [Recording an immutable reducer](recording-an-immutable-reducer.md) | How are a Redux event's keys found, when it copies a thousand cards to change one? |
| [What a Node event costs](what-a-node-event-costs.md) | Why did an event cost five times as much at low rates, and what is left? |
| [Reports that show the cause](reports-that-show-the-cause.md) | Where does a run keep its tags, what do they cost, and how are lists lined up? |
| [The oldest program](oldest-program.md) | What happens to a program older than 98968dba, and what of levels 0 and 1 stays? |
| [A node's return](a-nodes-return.md) | Why was the quarter in which a killed node returns the worst, and what does a restart cost by closed rooms? |
| [A tester of the stream](a-tester-of-the-stream.md) | Can a user hide a split from the stream, get a false `agree`, or lose a record? |
| [v0.6 beside v0.5, the first version and NATS](comparisons-of-v0.6.md) | What has got cheaper since the first version, what slower, and what does the peer take? |
| [Ten times, on a node](ten-times-on-a-node.md) | What grew with recorders and nodes rather than with records, and why did an overload feed on itself? |
