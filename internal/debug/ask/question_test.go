package ask

import (
	"errors"
	"net/url"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// Links in old tickets and alerts must go on working.
func TestAnAddressAndACommandAskTheSame(t *testing.T) {
	for address, command := range map[string]string{
		"bisect?room=doc-42&incident=a%3A4%405e1f90c2":                        "splitpoint bisect doc-42 --incident a:4@5e1f90c2",
		"bisect?room=..%2Fa%20b%26c&replica=a&replica=b&incident=17":          "splitpoint bisect '../a b&c' a b --incident 17",
		"bisect?room=-r&since=a%3A2&until=2026-03-01T02%3A55%3A00%2B01%3A00":  "splitpoint bisect --since a:2 --until 2026-03-01T02:55:00+01:00 -- -r",
		"bisect?room=r&hash=a%3D5e&hash=90&around=2026-03-01T02%3A55%3A00.5Z": "splitpoint bisect r --hash a=5e --hash 90 --around 2026-03-01T02:55:00.5Z",
	} {
		call := Must(ParseQuestion(Must(url.Parse(address)).Query())).Call()
		Equal(t, "the address", call.Address(), address)
		Equal(t, "the command", Shell{}.Command(call), command)
	}
}

func FuzzParseQuestion(f *testing.F) {
	for _, seed := range []string{"room=r&incident=a:4@5e1f90c2", "room=r&incident=x@00000000:1", "room=r&hash=a&hash=b&around=2026-03-01t02:55:00z", "room=&since=a:b:1&replica="} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, query string) {
		params, _ := url.ParseQuery(query)
		q, err := ParseQuestion(params)
		if err != nil {
			Equal(t, "a wrong call", errors.As(err, new(WrongCall)), true)
			return
		}
		address := q.Call().Address()
		again := Must(ParseQuestion(Must(url.Parse(address)).Query()))
		Equal(t, "the address", again.Call().Address(), address)
		Equal(t, "the incident", again.Incident, q.Incident)
		Equal(t, "the replicas", again.Replicas, q.Replicas)
	})
}
