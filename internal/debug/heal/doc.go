// Package heal owns one fact: whether a split has healed, lasts, or neither is proved. Reports and listings both take it from Healer.Healing.
//
//	heal.go           The three answers, and what both proofs rest on.
//	gone.go           The proofs that it has healed, with edge.go, unlisted_keys.go and stuck.go for where those fall short.
//	lasting*.go       The proofs that it lasts.
//	backstop.go       Whether the logs' last records, as package backstop reads them, go against either.
//
// The drivers only bring it more to go by: a query the heirs of named replicas that have moved,
// and a listing the word of all recorders that a side has left. Package roster says who has.
package heal
