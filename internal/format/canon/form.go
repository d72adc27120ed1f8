package canon

// Form says what becomes of numbers. In all else the forms are alike.
type Form uint8

const (
	// Usual is that of Append.
	Usual Form = iota
	// Exact rounds no decimal. It is the canonical form of a run that says that it has exact decimals.
	Exact
	// Faithful is Exact, and keeps each Spelling. It is for values on their way to or from a reducer, and never stored.
	Faithful
)

// Append is the package's Append in this form.
func (f Form) Append(dst, src []byte) ([]byte, error) {
	return parser{src: src, out: dst, form: f}.appendWhole()
}
