package main

import (
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"example.com/splitpoint/internal/debug/tap"
	"example.com/splitpoint/internal/lab/testpool"
)

var (
	askingPackages = []string{"./internal/debug/...", "./internal/lab/truth", "./internal/capture/node"}
	pinned         = regexp.MustCompile("Pinned|Specimens")
)

// subject is a debugger to ask.
type subject struct {
	checkout string // empty for the working tree
	without  string // a premise that is switched off
}

// findings are what some tests' notes say. A test is named by its folder and its name, with a space between.
type findings struct {
	Answers  answers
	Refusals map[string][]string // for each premise, the tests in which it refused
}

// ask runs some tests or, given nil, all that are quick or pinned.
func (s subject) ask(tests []string) (findings, error) {
	found := findings{answers{}, map[string][]string{}}
	notes, err := os.MkdirTemp("", "sameanswers-")
	if err != nil {
		return found, err
	}
	defer os.RemoveAll(notes)
	pool := testpool.Pool{Checkout: s.checkout, Packages: askingPackages, Tags: "tap"}
	if tests != nil {
		pool.Packages = foldersOf(tests)
	}
	pool.Wants = func(folder, name string, seconds float64) bool {
		return slices.Contains(tests, folder+" "+name) || tests == nil && (seconds <= *secondsFlag || pinned.MatchString(name))
	}
	pool.Env = func(folder, name string) []string {
		return []string{tap.FileVariable + "=" + filepath.Join(notes, url.PathEscape(folder+" "+name)), tap.WithoutVariable + "=" + s.without}
	}
	result, err := pool.Run()
	if err != nil {
		return found, err
	}
	for _, failure := range result.Failures {
		if text := failure.Error(); s.without == "" {
			log.Print(text[strings.LastIndexByte(text, '\n')+1:])
		}
	}
	files, err := os.ReadDir(notes)
	for _, file := range files {
		err = errors.Join(err, found.read(filepath.Join(notes, file.Name())))
	}
	return found, err
}

// askOnce is ask for all tests. With -keep it runs them only if that file has yet to be written.
func (s subject) askOnce() (found findings, err error) {
	if kept, err := os.ReadFile(*keepFlag); err == nil {
		err = json.Unmarshal(kept, &found)
		return found, err
	}
	if found, err = s.ask(nil); err != nil || *keepFlag == "" {
		return found, err
	}
	kept, _ := json.Marshal(found) // it has only maps and strings
	return found, os.WriteFile(*keepFlag, kept, 0o600)
}

func foldersOf(tests []string) (folders []string) {
	for _, test := range tests {
		folders = append(folders, "./"+strings.Fields(test)[0])
	}
	return folders
}

func (f findings) read(path string) error {
	test, err := url.PathUnescape(filepath.Base(path))
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := json.NewDecoder(file)
	for lines.UseNumber(); ; {
		var line tap.Line
		if err := lines.Decode(&line); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch premise, _ := line.Answer.(string); line.Kind {
		case tap.Premise:
			f.Refusals[premise] = append([]string{}, f.Refusals[premise]...)
		case tap.Refusal:
			if !slices.Contains(f.Refusals[premise], test) {
				f.Refusals[premise] = append(f.Refusals[premise], test)
			}
		default:
			f.Answers.add(test, line)
		}
	}
}
