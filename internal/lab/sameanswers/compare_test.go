package main

import (
	"encoding/json"
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/tap"
)

// scripted gives, in each run, the JSON that a function of the run's number has for each test.
type scripted struct {
	runs  int
	gives func(run int) map[string]string
}

func (s *scripted) ask([]string) (findings, error) {
	s.runs++
	found := findings{Answers: answers{}}
	for test, text := range s.gives(s.runs) {
		line := tap.Line{Kind: "report"}
		Check(json.Unmarshal([]byte(text), &line.Answer))
		found.Answers.add(test, line)
	}
	return found, nil
}

func TestOnlyAnAnswerThatHasChangedForGoodCounts(t *testing.T) {
	old := &scripted{gives: func(run int) map[string]string {
		return map[string]string{
			"changed": `{"outcome":"split"}`,
			"cheaper": `{"outcome":"agree","replayed":9,"culprit":{"time":"2026-03-01T02:54:35Z"}}`,
			"racy":    fmt.Sprintf(`{"to":%d}`, run),
		}
	}}
	now := &scripted{gives: func(int) map[string]string {
		return map[string]string{
			"changed": `{"outcome":"agree"}`,
			"cheaper": `{"outcome":"agree","replayed":1,"culprit":{"time":"2026-03-02T01:00:00.5Z"}}`,
			"racy":    `{"to":0}`,
		}
	}}
	want := map[string]string{"changed": `  was {"Kind":"report","Answer":{"outcome":"split"}}` + "\n" + `  now {"Kind":"report","Answer":{"outcome":"agree"}}`}
	Equal(t, "the changes", Must(findChanges(old, Must(old.ask(nil)).Answers, now)), want)
}
