// Package acceptance tests the program from outside, as its own process: with
// the scripts in testdata, and with the commands and code in the documents.
package acceptance
