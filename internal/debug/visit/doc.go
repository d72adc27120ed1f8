// Package visit is the sweeper's driver. It takes one room's pass on as its records land, and stores that work as marks.
//
// Package sweep says which room is visited when, and what becomes of a listing. Package verdict says what a listing holds,
// and is reached only through verdict.Watch. This package owns the rest: the pass between visits, the memory, the clock and all waits.
// Nothing here decides what a split is.
//
// A visit takes these steps, each in the file of its name:
//
//	follow     Take the new records of logs that have simply grown. That opens nothing, and is all that most visits do.
//	advance    Otherwise open the room from a head (heads.go), and pass on from the book's newest state that fits.
//	index      After that, extend the indexes of long logs, with what their leads have digested on the way (leads.go),
//	preludes   and what logs with no opening restore began with.
//	retention  Drop the marks of what has expired, and take its content out of the rest.
//	listing    Have the room listed again, if that may show something new and is worth its cost.
//
// Where the stream has compared the room's blocks, its brief spares the replays that it has made (brief.go).
//
// Last it saves the book, if enough has changed (room.go), or deletes it once a room with no split has wholly expired.
// A Sweeper keeps rooms in memory between visits, but may lose any of them at any time: the next visit then begins from the stored book.
//
// Its tests are the files named sweep in package verdict, since most end by asking what the marks then answer.
package visit
