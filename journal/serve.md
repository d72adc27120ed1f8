# Answers in a browser

Whoever wanted an answer needed the program, a private key and a build of the reducer. `serve` holds those for them. The figures here are from three nodes and a sweeper with 10,002 incidents, on a shared 32-core machine with a load of 100 to 160.

## One way to ask

`bisect`'s way from its flags to a verdict and its next steps lay in the command line's package. It moved to `ask`. A next step is now a call that can be spelled as a command or as an address, so a report's buttons are exactly the commands that the terminal suggests. A test holds the API's JSON equal to the command's.

Each question opens the source and starts the reducer anew. Sharing them wasn't tried: a reducer's answers stand only once it has ended well, and `bytes_read` is counted by the source. A small room's report opened in 63 to 141 ms in Chromium. The price is a slow reducer's start at each click, and an export's check of all its bytes.

## The list

| Option | The first page, by curl: least, median, most of 20 |
| --- | --- |
| Survey the nodes for each request | 157, 206 and 313 ms, with 218 ms of CPU each |
| Keep a recent list, made in the background | 15, 24 and 49 ms; 36, 57 and 109 ms with filters |

The first guess was that a survey would be quick enough, and it missed the 200 ms by itself. With the kept list, nine filtered loads in Chromium took 152 to 222 ms, and 178 at the median. The price is a survey every two seconds while nobody looks, held to a tenth of the time. A bot acts on what it reads, so it waits for a list that was begun after it asked: 238 ms at the median.

The chart first spanned all incidents. Two with old clocks, among 10,000, squeezed a whole day into one bar. The scale now leaves out the few that lie far off, and draws them at its ends.

## Masking

| Option | Outcome |
| --- | --- |
| Only types | The expected and the actual value look alike. |
| A digest of each value | A reader can test guesses, and a count has few. |
| A number for each distinct value | Chosen. Equality survives, so the same code marks the differences and finds their paths. |

Values are found by their Go type, not by a list of fields, so one that a report gains is masked by default. Three places held content outside the report's values: a culprit's proof, the lanes' tooltips, and what a failing reducer printed.

## While nodes fail

Sixteen clients asked for random incidents' reports for 45 s, while a node was paused, one and then two were killed, and both came back. All 6,735 verdicts named the planted event, with the listed kind, replica and healing. The other 3,167 were refused as `unavailable`: 3,059 with two nodes down, 94 as they came back, and 14 that began before the second kill, presumably in flight at it. The slowest took 0.65 s. The model that wrote the code made this run.
