package report

// Narrowing says how much of a room a question left out: by bounds, by naming replicas, or by two hashes.
type Narrowing struct {
	// Compared has the positions of each compared log that lie in the range. To is less than From where none do.
	Compared []Log `json:"compared"`
	// States are those of a page, each as REPLICA:POS. Only their lineages were compared.
	States []string `json:"states,omitempty"`
	// LeftOut has the room's other logs.
	LeftOut []Log `json:"left_out,omitempty"`
	// Missing is what the room's logs lack outside what was compared.
	Missing []Missing `json:"missing,omitempty"`
}
