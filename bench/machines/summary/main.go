// Summary sums up the results that machine.sh has left on each machine, once they lie under one folder:
//
//	summary DIR
//
// It exits 2 if a machine is missing or has failed, as after a wrong answer or a record that doesn't read back.
// A target that is missed is no failure.
package main

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"text/tabwriter"
)

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: summary DIR")
		os.Exit(2)
	}
	if err := summarize(os.DirFS(os.Args[1]), os.Stdout); err != nil {
		fmt.Fprintf(os.Stderr, "\nFAILED\n%v\n", err)
		os.Exit(2)
	}
}

func summarize(folder fs.FS, out io.Writer) error {
	r, err := gather(folder)
	if err != nil {
		return err
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	r.print(w)
	if err := w.Flush(); err != nil {
		return err
	}
	return r.err()
}
