# Canonical JSON

Hashes and comparisons work on bytes, so each JSON value needs one spelling. `record` has 3.3 µs for a
whole line on one core, chain and compression included.

RFC 8785 is not enough: it makes every number a double, and our integers are exact to 64 bits.
`jsontext` (the coming `encoding/json/v2`) can leave integers alone while it sorts names and rewrites
floats. That leaves an integer beyond 64 bits unequal to the double that it stands for, so it
would need a pass of ours as well.

| A 175-byte history line (`go test ./internal/canon -bench Line`, shared machine) | Run 1 | Run 2 |
| --- | --- | --- |
| `jsontext.AppendFormat`, sorting names and rewriting floats | 3,044 ns | 1,491 ns |
| One pass of our own | 790 ns | 612 ns |

So the structure is parsed by 200 lines of ours, and the parts that are easy to get wrong (escapes,
UTF-8, printing doubles) go to `jsontext`. A fuzz test holds the parser to both standard decoders: it
accepts what they accept, keeps the meaning, and its output is a fixed point.

The line parser first made the whole line canonical and then walked its members, which was the
simplest thing. Sorting the top level and scanning it again were a third of its time, and `canon.Fields`
now hands over each value as it is finished: 967 ns became 612.

Each token was still copied by itself. Now the parser only notes how far the output equals the input, and copies when they part.
It finds a string's end eight bytes at a time, which an earlier try had dropped as no gain. My first version was slower than the old one on the
short line above (720-780 ns against 630-680), since most of its strings are names of a few bytes. So names have a plain loop of their own.

| Reading lines of 304 bytes, best of many stretches, two runs on a busy machine | ns a line |
| --- | --- |
| A copy for each token, and two more in the reader | 1,900, 1,610 |
| Copying only where the text changes | 1,280, 1,070 |
| And names apart | 945, 936 |

A fast path for values that are canonical already would gain more on our generator's lines, and nothing on those of
`JSON.stringify`, which doesn't sort. It was not built. The old and the new parser agreed on 400,000 random texts, errors included.

A name that occurs twice, and a key that is in `before` but not in `after`, are errors. Either could be
given a meaning, but a wrong guess about a value is a false culprit.

## Exact numbers

The first rule made every number outside 64 signed bits a double. So two ids above 2^63 compared equal, and the reducer got other digits than
the replica. And a whole double was written in full, so Python's `1.7987616001234568e+18` became `1798761600123456768` and Node's
`1798761600123456800` stayed. Now only what could be a printed double is rounded, and to its shortest decimal.

The spelling has to read back as itself, which ECMAScript's doesn't: `100000000000000020000000` as `1.0000000000000002e+23` would be rounded
on the way in. So a whole number takes an exponent only if it is a double's shortest decimal, which keeps every old spelling, or if its zeros
would let a short line grow without bound. A test holds the parser to a naive twin in `big.Rat`. `strconv.ParseFloat` stops counting an exponent at
10,000, so it is given the number only once that is short.

A lone surrogate stays an escape. Unescaped, as a key or a member's name, it is three bytes of WTF-8. `encoding/json` makes all of them U+FFFD, so a
reducer's answer no longer goes through it.

## Beside what the first release stored

Its digits are gone and its chains cover the rest, so nothing can be migrated. But an upgraded server's next `before` then differs from its own last
`after`. I recorded the start of each replica's log with the old program and the whole again with the new, in generated rooms of such numbers. Every
resend was a conflict, and with that mended all 100 healthy rooms were called split.

| Way | Why not |
| --- | --- |
| Keep the old rule for old logs or clusters | It keeps the fault, and only moves the seam. |
| Flag new records that have such numbers | `0.1` may be an old rounding too, so nearly every record would change, and conflict with itself. |
| Round everything when a room has old records | State hashes in checks and checkpoints can't be rounded. |
| Count numbers as equal whenever they round alike | It hides the lossy replica that exact numbers are there to catch. |

What was missing is a record's age, and a run's epoch has it: the old ones count openings, and the new ones are times. So a resend is compared once rounded
only against an old record, and the judge drops a split only if it lies between an old record and a new one and rounding is all that differs. My first
`Round` made every number a double, which would have dropped a real drift in the low digits of a 64-bit id. It leaves those alone now.

| Rooms of 150 events, half with a planted fault | Without the judge's rule, of 200 | With it, of 400 |
| --- | --- | --- |
| Events only | 176 wrong | None wrong |
| With checks and restores that list their state | 179 wrong | None wrong |
| With hashes in those after the upgrade | 176 wrong | None wrong, and 72 healthy ones refused |

Wrong means another answer than the same lines get when the new program records them all. The last row was 44 of 200 wrong at first: a drift that a hash
shows is put down to a key only at that key's next use, and that is where its value has to be read.

A hash alone can't be rounded, so the first one after the upgrade is refused if it differs, also where the drift is real.

### Records in an old spool

They were given before the upgrade and sent after it, so the epoch told the wrong age, in both directions. What the old `record` had rounded went under a new epoch if its log had never been opened.
And what `Log.Append` had spooled was still raw JSON, which kept its digits under an old epoch. `TestLongNumbersInTheFirstReleasesSpoolAreNoSplit` has a spool that the released code wrote, with both kinds.

Now such a record is stored as the first release would have stored it. A run that was never opened takes an epoch between the old ones and the new, which is also its true place in the log.
Raw JSON under an old epoch is rounded by the old rule. That loses digits which we still had, but the old recorder may have sent that very record to a node, and two chains of one run must be equal.
Keeping the digits would have taken an age on each record, in every format.

One way is left. If later runs have already declared that stretch of the log [spent](../docs/capture.md#runs), a run that was never opened has to go last, under a new epoch.

### A whole number with a fraction

`1234567890123456789.0` was stored as `1234567890123456768`, and is now `1234567890123456789`. Two lines that really held those two whole numbers leave the same records, and they are a split.
So it is neither named nor dropped, but refused. Only where the old number is just the new one's nearest double: any other change in the low digits of an id is still named. Sending such a line again is a conflict, for the same reason.
