package process

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// hashKey is where a reducer of one whole state answers with its hash.
const hashKey = "hash"

// Serve is the command's side of the protocol, for a reducer in Go. It takes
// requests only as a Reducer writes them, and ends at any error but a rejection.
func Serve(r reducer.Reducer, requests io.Reader, answers io.Writer) (failure error) {
	s := server{reducer: r, held: map[int64]reducer.Held{}}
	_, s.holds = r.(reducer.Holder)
	lines, out := bufio.NewReaderSize(requests, pipeBytes), bufio.NewWriterSize(answers, pipeBytes)
	defer func() { failure = cmp.Or(failure, out.Flush()) }()
	for flushed := time.Now(); ; {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		answer, err := s.appendLine(out.AvailableBuffer(), line[:len(line)-1])
		if err == nil {
			_, err = out.Write(answer)
		}
		next, _ := lines.Peek(lines.Buffered())
		if inBatch := bytes.IndexByte(next, '\n') >= 0; err == nil && (!inBatch || time.Since(flushed) > longestHeld) {
			flushed, err = time.Now(), out.Flush()
		}
		if err != nil {
			return err
		}
	}
}

// longestHeld is how long the answers of a batch may gather, which spares each a system call.
const longestHeld = 10 * time.Millisecond

type server struct {
	reducer reducer.Reducer
	holds   bool
	held    map[int64]reducer.Held
}

// appendLine appends the answer to a request.
func (s server) appendLine(line, request []byte) (answer []byte, err error) {
	var flags struct{ beyond, reached, confined bool }
	if !isBare(request) {
		answer, err = s.appendAfter(append(line, `{"after":{`...), request, reach{beyond: &flags.beyond, reached: &flags.reached, confined: &flags.confined})
	} else if answer, err = s.appendBareAnswer(line, request); err == nil {
		return answer, nil
	}
	switch {
	case errors.Is(err, reducer.ErrRejected):
		answer = canon.AppendText(append(line, `{"rejected":`...), strings.ToValidUTF8(err.Error(), "?"))
	case err != nil:
		return nil, err
	case flags.beyond:
		answer = append(answer, `},"beyond":true`...)
	case flags.reached:
		answer = append(answer, `},"reached":true`...)
	case flags.confined:
		answer = append(answer, `},"confined":true`...)
	default:
		answer = append(answer, '}')
	}
	return append(strconv.AppendBool(append(answer, `,"holds":`...), s.holds), "}\n"...), nil
}

// fields are those of a request that isn't about a held state, or of one of its events.
type fields struct{ id, payload, before, build, handle []byte }

func fieldsOf(object []byte) (f fields) {
	for name, value := range canon.Members(object) {
		switch string(name) {
		case "id":
			f.id = value
		case "payload":
			f.payload = value
		case "before":
			f.before = value
		case "build":
			f.build = value
		case "handle":
			f.handle = value
		}
	}
	return f
}

// appendAfter appends the members of "after".
func (s server) appendAfter(line, request []byte, asked reach) ([]byte, error) {
	f := fieldsOf(request)
	build := cmp.Or(string(canon.Text(f.build)), history.DefaultBuild)
	if handle, ok := canon.Int(f.handle); ok {
		members, err := s.answerHeld(handle, request, build)
		return append(line, members...), err
	}
	event, err := f.event(build)
	var keys []history.Change
	for name, text := range canon.Members(f.before) {
		value, failed := readValue(text)
		keys, err = append(keys, history.Change{Key: string(name), Before: value, After: value}), cmp.Or(err, failed)
	}
	var others []string
	if err == nil {
		event.Beyond, event.Reached, event.Confined, event.Others = asked.beyond, asked.reached, asked.confined, &others
		err = s.reducer.Apply(event, keys)
	}
	empty := len(line)
	slices.Sort(others)
	for _, key := range slices.Compact(others) {
		if !utf8.ValidString(key) { // which no record or answer can hold
			continue
		} else if len(line) > empty {
			line = append(line, ',')
		}
		line = append(canon.AppendText(line, key), ":null"...)
	}
	for i := 0; i < len(keys) && err == nil; i++ {
		if bytes.Equal(keys[i].After, keys[i].Before) && keys[i].Key != history.WholeKey {
			continue
		} else if len(line) > empty {
			line = append(line, ',')
		}
		line, err = appendAnswer(append(canon.AppendText(line, keys[i].Key), ':'), keys[i].After)
	}
	return line, err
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
		event, err := fieldsOf(text).event(build)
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

func (f fields) event(build string) (reducer.Event, error) {
	text := string(canon.Text(f.id))
	id, badID := history.ParseID(text)
	payload, err := canon.Faithful.Value(f.payload)
	return reducer.Event{ID: id, IDDigits: history.PaddedWidth(text), Payload: payload, Build: build}, cmp.Or(badID, err)
}

// readValue undoes appendValue.
func readValue(text []byte) ([]byte, error) {
	if canon.IsNull(text) {
		return nil, nil
	}
	return canon.Faithful.Value(text)
}

// appendAnswer appends a reducer's value on one line.
func appendAnswer(b, value []byte) ([]byte, error) {
	if len(value) == 0 {
		return append(b, "null"...), nil
	}
	return canon.Faithful.Append(b, value)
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
