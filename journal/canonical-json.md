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
