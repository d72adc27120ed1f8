package process

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// hashKey is where a reducer of one whole state answers with its hash.
const hashKey = "hash"

// Serve is the command's side of the protocol, for a reducer in Go. It takes
// requests only as a Reducer writes them, and ends at any error but a rejection.
func Serve(r reducer.Reducer, requests io.Reader, answers io.Writer) error {
	s, lines := server{r, map[int64]reducer.Held{}}, bufio.NewReader(requests)
	_, holds := r.(reducer.Holder)
	for {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var beyond, reached, confined bool
		after, err := s.answer(line[:len(line)-1], reach{beyond: &beyond, reached: &reached, confined: &confined})
		if errors.Is(err, reducer.ErrRejected) {
			_, err = fmt.Fprintf(answers, `{"rejected":%s,"holds":%t}`+"\n", canon.AppendText(nil, strings.ToValidUTF8(err.Error(), "?")), holds)
		} else if err == nil && beyond {
			_, err = fmt.Fprintf(answers, `{"after":{%s},"beyond":true,"holds":%t}`+"\n", after, holds)
		} else if err == nil && reached {
			_, err = fmt.Fprintf(answers, `{"after":{%s},"reached":true,"holds":%t}`+"\n", after, holds)
		} else if err == nil && confined {
			_, err = fmt.Fprintf(answers, `{"after":{%s},"confined":true,"holds":%t}`+"\n", after, holds)
		} else if err == nil {
			_, err = fmt.Fprintf(answers, `{"after":{%s},"holds":%t}`+"\n", after, holds)
		}
		if err != nil {
			return err
		}
	}
}

type server struct {
	reducer reducer.Reducer
	held    map[int64]reducer.Held
}

// answer returns the members of "after".
func (s server) answer(request []byte, asked reach) ([]byte, error) {
	build := cmp.Or(string(canon.Text(canon.Member(request, "build"))), history.DefaultBuild)
	if handle, ok := canon.Int(canon.Member(request, "handle")); ok {
		return s.answerHeld(handle, request, build)
	}
	event, err := readEvent(request, build)
	var keys []history.Change
	for name, text := range canon.Members(canon.Member(request, "before")) {
		value, failed := readValue(text)
		keys, err = append(keys, history.Change{Key: string(name), Before: value, After: value}), cmp.Or(err, failed)
	}
	if err == nil {
		event.Beyond, event.Reached, event.Confined = asked.beyond, asked.reached, asked.confined
		err = s.reducer.Apply(event, keys)
	}
	var members [][]byte
	for i := 0; i < len(keys) && err == nil; i++ {
		var member []byte
		member, err = appendAnswer(append(canon.AppendText(nil, keys[i].Key), ':'), keys[i].After)
		members = append(members, member)
	}
	return bytes.Join(members, []byte(",")), err
}

func (s server) answerHeld(handle int64, request []byte, build string) ([]byte, error) {
	if text := canon.Member(request, "load"); text != nil {
		state, err := readValue(text)
		if err != nil {
			return nil, err
		}
		held, err := reducer.Load(s.reducer, build, state)
		if err == nil {
			s.held[handle] = cmp.Or[reducer.Held](held, &unheld{s.reducer, state})
		}
		return nil, err
	}
	held := s.held[handle]
	switch {
	case canon.Member(request, "drop") != nil:
		if delete(s.held, handle); held != nil {
			held.Close()
		}
		return nil, nil
	case held == nil:
		return nil, fmt.Errorf("no state has the handle %d", handle)
	case canon.Member(request, "save") != nil:
		state, err := held.Save()
		if err != nil {
			return nil, err
		}
		return appendAnswer([]byte(`"*":`), state)
	}
	var events []reducer.Event
	for text := range canon.Elements(canon.Member(request, "events")) {
		event, err := readEvent(text, build)
		if events = append(events, event); err != nil {
			return nil, err
		}
	}
	hashes, err := held.Apply(events...)
	if err != nil {
		return nil, err
	}
	members, err := appendHashes([]byte(`"hashes":`), hashes)
	if own := reducer.OwnHashes(held); own != nil && err == nil {
		return appendHashes(append(members, `,"own_hashes":`...), own)
	}
	return members, err
}

func appendHashes(b []byte, hashes [][]byte) (_ []byte, err error) {
	hashes = slices.Clone(hashes)
	for i := 0; i < len(hashes) && err == nil; i++ {
		hashes[i], err = appendAnswer(nil, hashes[i])
	}
	return fmt.Appendf(b, "[%s]", bytes.Join(hashes, []byte(","))), err
}

func readEvent(object []byte, build string) (reducer.Event, error) {
	id, badID := history.ParseID(string(canon.Text(canon.Member(object, "id"))))
	payload, err := canon.Value(canon.Member(object, "payload"))
	return reducer.Event{ID: id, Payload: payload, Build: build}, cmp.Or(badID, err)
}

// readValue undoes appendValue.
func readValue(text []byte) ([]byte, error) {
	if canon.IsNull(text) {
		return nil, nil
	}
	return canon.Value(text)
}

// appendAnswer appends a reducer's value on one line.
func appendAnswer(b, value []byte) ([]byte, error) {
	if len(value) == 0 {
		return append(b, "null"...), nil
	}
	return canon.Append(b, value)
}

// unheld stands in for a state of a build that a Holder doesn't hold.
type unheld struct {
	reducer reducer.Reducer
	state   []byte
}

func (u *unheld) Apply(events ...reducer.Event) (hashes [][]byte, err error) {
	for _, event := range events {
		keys := []history.Change{{Key: history.WholeKey, Before: u.state, After: u.state}, {Key: hashKey}}
		if err := u.reducer.Apply(event, keys); err != nil {
			return nil, err
		}
		state, err := appendAnswer(nil, keys[0].After)
		if err != nil {
			return nil, err
		}
		if u.state, hashes = state, append(hashes, keys[1].After); canon.IsNull(state) {
			u.state = nil
		}
	}
	return hashes, nil
}

func (u *unheld) Save() ([]byte, error) { return u.state, nil }
func (u *unheld) Close()                {}
