package objects

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// The sizes of values, in bytes. Their logarithms are spread evenly, so the mean is 1.5 KB.
const (
	SmallestValue = 200
	LargestValue  = 5000
)

const (
	shortestText, longestText = 56, 64
	fieldSyntax               = len(`"f00":"",`)
	// Whatever texts are written later, so many fields keep a value within its sizes.
	fewestFields = SmallestValue / (shortestText + fieldSyntax)
	mostFields   = LargestValue/(longestText+fieldSyntax) - 1
)

var words = strings.Fields(`about after agenda amber answer april backlog before blocked board budget button
	call change client column comment copy customer deadline design detail draft early email estimate export
	feature figure final follow friday green group header idea image invoice label launch layout legal link
	margin meeting mobile monday needs note office order owner page payment plan price print quarter question
	ready release report review risk sales screen search sketch slide sprint status summary support table team
	test the ticket title today update urgent vendor version waiting week with yellow`)

// Generator makes one room's values and edits.
type Generator struct {
	random *rand.Rand
	fields []int // how many texts each key's value has
	clock  int   // leads each text, so that the later of two writes wins
	small  bool
}

// NewGenerator draws the sizes of so many keys. It goes on using random.
func NewGenerator(random *rand.Rand, keys int) *Generator {
	g := &Generator{random: random, fields: make([]int, keys)}
	for i := range g.fields {
		g.fields[i] = int(float64(fewestFields) * math.Pow(float64(mostFields+1)/float64(fewestFields), random.Float64()))
	}
	return g
}

// NewSmallGenerator is NewGenerator for values of about 70 bytes. They have one short text, most of which doesn't compress.
func NewSmallGenerator(random *rand.Rand, keys int) *Generator {
	return &Generator{random: random, fields: slices.Repeat([]int{1}, keys), small: true}
}

// Key names a key, counted from 0.
func Key(key int) string { return fmt.Sprint("object/", key) }

// Value returns a first value for a key, as canonical JSON.
func (g *Generator) Value(key int) []byte {
	value := fmt.Appendf(nil, `{"count":%d,`, g.random.IntN(1000))
	for field := range g.fields[key] {
		value = fmt.Appendf(value, `"%s":"%s",`, fieldName(field), g.text())
	}
	return append(value, `"owner":"nobody"}`...)
}

// PickKey draws a key. The first few are the busiest.
func (g *Generator) PickKey() int { return g.random.IntN(1 + g.random.IntN(len(g.fields))) }

// Edits draws an ordinary event, which commutes with all others. One in ten is a batch, of up to four keys.
func (g *Generator) Edits() []Edit {
	count, first := 1, g.PickKey()
	if g.random.IntN(10) == 0 {
		count = min(2+g.random.IntN(3), len(g.fields))
	}
	edits := make([]Edit, count)
	for i := range edits {
		key := (first + i) % len(g.fields)
		if g.random.IntN(3) == 0 {
			edits[i] = g.Add(key)
		} else {
			edits[i] = g.Write(key)
		}
	}
	return edits
}

// Add draws an edit that raises a key's count.
func (g *Generator) Add(key int) Edit { return Edit{Op: Add, Key: Key(key), N: 1 + g.random.Int64N(9)} }

// Write draws an edit that replaces one of a key's texts.
func (g *Generator) Write(key int) Edit {
	return Edit{Op: Write, Key: Key(key), Field: fieldName(g.random.IntN(g.fields[key])), Text: g.text()}
}

// Claim draws an edit that gives a key an owner that it has never had.
func (g *Generator) Claim(key int) Edit {
	g.clock++
	return Edit{Op: Claim, Key: Key(key), Text: fmt.Sprint("user-", g.clock)}
}

func fieldName(field int) string { return fmt.Sprintf("f%02d", field) }

func (g *Generator) text() string {
	g.clock++
	text := fmt.Appendf(make([]byte, 0, 2*longestText), "%010d", g.clock)
	if g.small {
		return string(strconv.AppendUint(strconv.AppendUint(text, g.random.Uint64(), 36), g.random.Uint64()>>g.random.IntN(48), 36))
	}
	length := shortestText + g.random.IntN(longestText-shortestText+1)
	for len(text) < length {
		text = append(append(text, ' '), words[g.random.IntN(len(words))]...)
	}
	return string(text[:length])
}
