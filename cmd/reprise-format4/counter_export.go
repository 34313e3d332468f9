package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const (
	formatJSONLines = "jsonl"
	formatCSV       = "csv"

	exportBufferBytes = 256 << 10
)

type counterExport struct {
	counter, format, outputPath string

	timestamp int64
	keyCount  int
	totals    map[string]*amountTotal
}

func newCounterExportCommand(flags *clusterFlags) *cobra.Command {
	export := &counterExport{totals: map[string]*amountTotal{}}
	command := &cobra.Command{
		Use: "export [COUNTER]", Short: "Write the values of all counters, or of one, as of one timestamp", Args: cobra.MaximumNArgs(1),
		Example: "  reprise counter export accounts --output balances.csv",
		RunE: func(command *cobra.Command, arguments []string) error {
			export.counter = strings.Join(arguments, "")
			if err := export.completeFlags(flags.printsJSON); err != nil {
				return err
			}
			return runWithExitStatus(flags, command, func(_ context.Context, cluster *client.Client) error {
				if err := export.writeOutput(command, flags, cluster); err != nil {
					return err
				}
				fmt.Fprintf(command.ErrOrStderr(), "Exported %d keys at timestamp %d.\n", export.keyCount, export.timestamp)
				for _, name := range slices.Sorted(maps.Keys(export.totals)) {
					fmt.Fprintf(command.ErrOrStderr(), "Total of counter %q: %v\n", name, &export.totals[name].sum)
				}
				return nil
			})
		},
	}
	command.Flags().StringVar(&export.format, "format", "", "the `FORMAT` jsonl or csv (default: csv for a FILE that ends in .csv, otherwise jsonl)")
	command.Flags().StringVarP(&export.outputPath, "output", "o", "", "write to `FILE`, which appears only once it is complete (default: standard output)")
	registerFlagCompletions(command, map[string]cobra.CompletionFunc{"format": completeWords(formatJSONLines, formatCSV)})
	return command
}

func (e *counterExport) completeFlags(printsJSON bool) error {
	if e.format == "" && !printsJSON && strings.EqualFold(filepath.Ext(e.outputPath), ".csv") {
		e.format = formatCSV
	}
	e.format = strings.ToLower(cmp.Or(e.format, formatJSONLines))
	switch {
	case e.format != formatJSONLines && e.format != formatCSV:
		return fmt.Errorf("--format is %q, expected %s or %s", e.format, formatJSONLines, formatCSV)
	case e.format == formatCSV && printsJSON:
		return errors.New("--json contradicts --format csv")
	}
	if e.outputPath == "-" {
		e.outputPath = ""
	}
	if info, err := os.Lstat(e.outputPath); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("--output %s exists and is not a regular file; redirect standard output instead", e.outputPath)
	}
	return nil
}

func (e *counterExport) writeOutput(command *cobra.Command, flags *clusterFlags, cluster *client.Client) error {
	if e.outputPath == "" {
		return e.writeValues(command, flags, cluster, command.OutOrStdout())
	}
	file, err := disk.CreateAtomicFile(disk.OS{}, e.outputPath)
	if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	if err := e.writeValues(command, flags, cluster, file); err != nil {
		file.Discard()
		return err
	}
	return file.Commit()
}

func (e *counterExport) writeValues(command *cobra.Command, flags *clusterFlags, cluster *client.Client, destination io.Writer) error {
	ctx, progress := startProgressWatchdog(command, flags.timeout)
	defer progress.stopWatching()
	output, escapesText := bufio.NewWriterSize(destination, exportBufferBytes), isTerminal(destination)
	// A csv.Writer uses output itself as its buffer, and output keeps the first error for its Flush.
	rows := csv.NewWriter(output)
	if e.format == formatCSV {
		_ = rows.Write([]string{"counter", "key", "amount", "timestamp"})
	}
	err := cluster.ExportCounters(ctx, e.counter, func(batch *reprisev1.CounterBatch) error {
		progress.suspendTimeout()
		e.addBatch(batch)
		timestamp := strconv.FormatInt(batch.Timestamp, 10)
		for _, value := range batch.Values {
			if escapesText {
				value.Counter, value.Key = programtext.EscapeText(value.Counter), programtext.EscapeText(value.Key)
			}
			if e.format == formatCSV {
				_ = rows.Write(newCounterRow(value, timestamp))
			} else {
				_, _ = output.Write(appendCounterLine(output.AvailableBuffer(), value, timestamp))
			}
		}
		err := output.Flush()
		progress.reportProgress("Exported %d keys, %d%%...", e.keyCount, batch.ExportedShardCount*100/keyspace.ShardCount)
		return err
	})
	if err != nil {
		return fmt.Errorf("the export is incomplete: %w", err)
	}
	return nil
}

func (e *counterExport) addBatch(batch *reprisev1.CounterBatch) {
	e.timestamp, e.keyCount = batch.Timestamp, e.keyCount+len(batch.Values)
	for _, value := range batch.Values {
		if e.totals[value.Counter] == nil {
			e.totals[value.Counter] = &amountTotal{}
		}
		e.totals[value.Counter].addAmount(value.Amount)
	}
}

func newCounterRow(value *reprisev1.CounterValue, timestamp string) []string {
	amount := strconv.FormatInt(value.Amount, 10)
	return []string{escapeFormula(value.Counter), escapeFormula(value.Key), amount, timestamp}
}

// escapeFormula prepends an apostrophe to text that a spreadsheet would evaluate. It also does so to text that begins
// with an apostrophe, so that distinct keys stay distinct.
func escapeFormula(text string) string {
	if strings.IndexAny(text, "=+-@'\t\r\n") == 0 {
		return "'" + text
	}
	return text
}

// appendCounterLine ignores the errors of AppendQuote, which are for invalid UTF-8 that no address has.
func appendCounterLine(line []byte, value *reprisev1.CounterValue, timestamp string) []byte {
	line, _ = jsontext.AppendQuote(append(line, `{"counter":`...), value.Counter)
	line, _ = jsontext.AppendQuote(append(line, `,"key":`...), value.Key)
	line = strconv.AppendInt(append(line, `,"amount":`...), value.Amount, 10)
	return append(append(append(line, `,"timestamp":`...), timestamp...), "}\n"...)
}
