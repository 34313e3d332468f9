package main

import (
	"bufio"
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/node/server"
)

// pagePrinter prints the items of a paged list as they arrive: as a table, or as the first field of a JSON object.
type pagePrinter[Item proto.Message] struct {
	output     *bufio.Writer
	printsJSON bool
	header     []any
	getRow     func(Item) []any
	// itemCount includes the items in unprinted, which have been arriving since holdTime.
	itemCount int
	unprinted []Item
	holdTime  time.Time
}

// Short pages are printed together, so that their columns are aligned.
const (
	minPrintedItems = 1000
	maxPrintDelay   = 5 * time.Second
)

func newPagePrinter[Item proto.Message](command *cobra.Command, printsJSON bool, field string, header []any, getRow func(Item) []any) *pagePrinter[Item] {
	p := &pagePrinter[Item]{output: bufio.NewWriter(command.OutOrStdout()), printsJSON: printsJSON, header: header, getRow: getRow}
	if printsJSON {
		fmt.Fprintf(p.output, "{%q:[", field)
	}
	return p
}

func (p *pagePrinter[Item]) addPage(items []Item) error {
	if len(p.unprinted) == 0 {
		p.holdTime = time.Now()
	}
	p.unprinted, p.itemCount = append(p.unprinted, items...), p.itemCount+len(items)
	if len(p.unprinted) < minPrintedItems && time.Since(p.holdTime) < maxPrintDelay {
		return nil
	}
	return p.printItems()
}

func (p *pagePrinter[Item]) printItems() error {
	table := newEscapedTable(p.output)
	for index, item := range p.unprinted {
		isFirst := index == 0 && len(p.unprinted) == p.itemCount
		if !p.printsJSON {
			if isFirst {
				table.addRow(p.header...)
			}
			table.addRow(p.getRow(item)...)
			continue
		}
		encoded, err := server.EncodeJSON(item)
		if err != nil {
			return err
		}
		if !isFirst {
			p.output.WriteByte(',')
		}
		p.output.WriteByte('\n')
		p.output.Write(encoded)
	}
	p.unprinted = nil
	return cmp.Or(table.flushRows(), p.output.Flush())
}

// finishOutput prints the remaining items, followed by tableFooter or by the remaining members of the JSON object.
func (p *pagePrinter[Item]) finishOutput(tableFooter, members string) error {
	if err := p.printItems(); err != nil {
		return err
	}
	if p.printsJSON {
		fmt.Fprintf(p.output, "\n],%s}\n", members)
	} else {
		p.output.WriteString(tableFooter)
	}
	return p.output.Flush()
}
