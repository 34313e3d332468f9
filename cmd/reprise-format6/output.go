package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/node/server"
)

func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printMessageJSON prints a message of the API as the HTTP API encodes it.
func printMessageJSON(command *cobra.Command, message proto.Message) error {
	encoded, err := server.EncodeJSON(message)
	if err != nil {
		return err
	}
	return printJSON(command, encoded)
}

// newTable aligns cells that are separated by tabs. Users' text must be escaped or quoted; see escapedTable.
func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// escapedTable aligns cells that may hold users' text.
type escapedTable struct {
	output  *bufio.Writer
	columns *tabwriter.Writer
}

func newEscapedTable(output io.Writer) escapedTable {
	buffered := bufio.NewWriter(output)
	return escapedTable{buffered, newTable(buffered)}
}

// addRow writes one line. A row with one cell ends the alignment of the rows above it.
func (t escapedTable) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = programtext.EscapeText(fmt.Sprint(cell))
	}
	_, _ = io.WriteString(t.columns, strings.Join(texts, "\t")+"\n") // flush returns the error.
}

func (t escapedTable) flushRows() error { return cmp.Or(t.columns.Flush(), t.output.Flush()) }

// formatOptionalTime returns "-" for zero.
func formatOptionalTime(microseconds int64) string {
	if microseconds == 0 {
		return "-"
	}
	return programtext.FormatTime(microseconds)
}

func formatByteCount(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}
