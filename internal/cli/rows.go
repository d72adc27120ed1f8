package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"example.com/splitpoint/internal/debug/render"
)

// rows prints a list either as a table or as a line of JSON for each item.
type rows struct {
	out   *bufio.Writer
	table *tabwriter.Writer // nil for JSON
}

func newRows(w io.Writer, asJSON bool, headings ...string) *rows {
	r := &rows{out: bufio.NewWriter(w)}
	if !asJSON {
		r.table = render.Table(r.out)
		fmt.Fprintln(r.table, strings.Join(headings, "\t"))
	}
	return r
}

// add prints item, or else its cells, whose captured text must be escaped already.
func (r *rows) add(item any, cells ...any) error {
	if r.table == nil {
		return render.JSON(r.out, item)
	}
	_, err := fmt.Fprintf(r.table, strings.Repeat("%v\t", len(cells)-1)+"%v\n", cells...)
	return err
}

func (r *rows) flush() (err error) {
	if r.table != nil {
		err = r.table.Flush()
	}
	return cmp.Or(err, r.out.Flush())
}
