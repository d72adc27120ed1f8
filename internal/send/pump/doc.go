// Package pump is the inside of a recorder. It takes records into the spool, and
// moves them from there to the nodes. Package recorder is its public face, and has the tests of the whole.
package pump
