package script

import (
	"fmt"
	"regexp"
	"strconv"

	"example.com/splitpoint/reducer"
)

// Calculator is the scripts' reducer. It applies "x+1", "x=1", or "x?y", which deletes y if there is an x
// and otherwise doesn't touch it. Its build v2 adds twice.
var Calculator = reducer.Func("calculator", calculate)

var operation = regexp.MustCompile(`([a-z]+)([+=?])(\w+)`)

func calculate(event reducer.Event, state reducer.State) error {
	parts := operation.FindStringSubmatch(string(event.Payload))
	key, operator, operand := parts[1], parts[2], parts[3]
	held, _ := strconv.Atoi(string(state.Get(key))) // zero if it is absent
	n, _ := strconv.Atoi(operand)                   // zero if it is a key
	switch {
	case operator == "=":
		state.Set(key, []byte(operand))
	case operator == "+" && event.Build == "v2":
		state.Set(key, fmt.Append(nil, held+2*n))
	case operator == "+":
		state.Set(key, fmt.Append(nil, held+n))
	case held != 0:
		state.Set(operand, nil)
	}
	return nil
}
