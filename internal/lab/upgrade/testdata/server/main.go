// Server records what its input tells it to, and builds against every release.
//
//	server CLUSTER SPOOL
//
// Each line is answered with its error, or <nil>:
//
//	count ROOM REPLICA FIRST LAST    append those events, with automatic positions
//	number ROOM REPLICA FIRST LAST   the same by number
//	close ROOM REPLICA
//	flush SECONDS
//	stop SECONDS                     close the recorder, and exit
//	miss SECONDS                     the same with Recorder.Stop, as after missing an event
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/recorder"
)

func main() {
	rec, err := recorder.Open(recorder.Options{Cluster: os.Args[1], Spool: os.Args[2]})
	if err != nil {
		log.Fatal(err)
	}
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		words := strings.Fields(in.Text())
		fmt.Println(strings.ReplaceAll(fmt.Sprint(obey(rec, words[0], words[1:])), "\n", "; "))
		if words[0] == "stop" || words[0] == "miss" {
			return
		}
	}
}

func obey(rec *recorder.Recorder, verb string, args []string) error {
	number := func(i int) uint64 {
		n, _ := strconv.ParseUint(args[i], 10, 64)
		return n
	}
	if verb == "flush" || verb == "stop" || verb == "miss" {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(number(0))*time.Second)
		defer cancel()
		switch verb {
		case "stop":
			return rec.Close(ctx)
		case "miss":
			return rec.Stop(ctx)
		}
		return rec.Flush(ctx)
	}
	l, err := rec.Log(args[0], args[1])
	if err != nil {
		return err
	} else if verb == "close" {
		return l.Close()
	}
	for n := number(2); n <= number(3) && err == nil; n++ {
		e := &recorder.Event{ID: history.ID{Origin: "u", Seq: n}, Payload: []byte(`{"op":"add","key":"k","n":1}`)}
		e.Changes = []history.Change{{Key: "k", After: fmt.Appendf(nil, `{"count":%d}`, n)}}
		if n > 1 {
			e.Changes[0].Before = fmt.Appendf(nil, `{"count":%d}`, n-1)
		}
		if verb == "number" {
			e.Pos = history.Pos(n)
		}
		err = l.Append(e)
	}
	return err
}
