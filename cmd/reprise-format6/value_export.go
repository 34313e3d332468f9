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

// valueExport writes an export of counters or maps as rows of name, key, value and timestamp.
type valueExport struct {
	nameColumn, valueColumn string
	format, outputPath      string

	output      *bufio.Writer
	rows        *csv.Writer
	progress    *progressWatchdog
	escapesText bool

	timestamp int64
	keyCount  int
}

func newCounterExportCommand(flags *clusterFlags) *cobra.Command {
	export, totals := &valueExport{nameColumn: "counter", valueColumn: "amount"}, map[string]*amountTotal{}
	writeBatch := func(batch *reprisev1.CounterBatch) error {
		export.progress.suspendTimeout()
		for _, value := range batch.Values {
			if totals[value.Counter] == nil {
				totals[value.Counter] = &amountTotal{}
			}
			totals[value.Counter].addAmount(value.Amount)
			export.writeRow(value.Counter, value.Key, strconv.FormatInt(value.Amount, 10), batch.Timestamp)
		}
		return export.finishBatch(batch.Timestamp, batch.ExportedShardCount)
	}
	return export.registerFlags(&cobra.Command{
		Use: "export [COUNTER]", Short: "Write the values of all counters, or of one, as of one timestamp", Args: cobra.MaximumNArgs(1),
		Long:    valueExportHelp,
		Example: "  reprise counter export accounts --output balances.csv",
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := export.runCommand(command, flags, func(ctx context.Context, cluster *client.Client) error {
				return cluster.ExportCounters(ctx, strings.Join(arguments, ""), writeBatch)
			}); err != nil {
				return err
			}
			for _, name := range slices.Sorted(maps.Keys(totals)) {
				fmt.Fprintf(command.ErrOrStderr(), "Total of counter %q: %v\n", name, &totals[name].sum)
			}
			return nil
		},
	})
}

func newMapExportCommand(flags *clusterFlags) *cobra.Command {
	export := &valueExport{nameColumn: "map", valueColumn: "value"}
	writeBatch := func(batch client.MapBatch) error {
		export.progress.suspendTimeout()
		for _, entry := range batch.Entries {
			text, err := entry.Value.MarshalJSON()
			if err != nil {
				return fmt.Errorf("key %q of map %q: %w", entry.Key, entry.Map, err)
			}
			export.writeRow(entry.Map, entry.Key, string(text), batch.Timestamp)
		}
		return export.finishBatch(batch.Timestamp, batch.ExportedShardCount)
	}
	return export.registerFlags(&cobra.Command{
		Use: "export [MAP]", Short: "Write the entries of all maps, or of one, as of one timestamp", Args: cobra.MaximumNArgs(1),
		Long:    valueExportHelp,
		Example: "  reprise map export containers --output containers.jsonl",
		RunE: func(command *cobra.Command, arguments []string) error {
			return export.runCommand(command, flags, func(ctx context.Context, cluster *client.Client) error {
				return cluster.ExportMaps(ctx, strings.Join(arguments, ""), writeBatch)
			})
		},
	})
}

func (e *valueExport) registerFlags(command *cobra.Command) *cobra.Command {
	command.Flags().StringVar(&e.format, "format", "", "the `FORMAT` jsonl or csv (default: csv for a FILE that ends in .csv, otherwise jsonl)")
	command.Flags().StringVarP(&e.outputPath, "output", "o", "", "write to `FILE`, which appears only once it is complete (default: standard output)")
	registerFlagCompletions(command, map[string]cobra.CompletionFunc{"format": completeWords(formatJSONLines, formatCSV)})
	return command
}

func (e *valueExport) completeFlags(printsJSON bool) error {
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

// runCommand calls readValues, which passes the values to writeRow and finishBatch.
func (e *valueExport) runCommand(command *cobra.Command, flags *clusterFlags, readValues func(context.Context, *client.Client) error) error {
	if err := e.completeFlags(flags.printsJSON); err != nil {
		return err
	}
	err := runWithExitStatus(flags, command, func(_ context.Context, cluster *client.Client) error {
		return e.writeOutput(command, func(destination io.Writer) error {
			ctx, progress := startProgressWatchdog(command, flags.timeout)
			defer progress.stopWatching()
			e.beginOutput(destination, progress)
			if err := readValues(ctx, cluster); err != nil {
				return fmt.Errorf("the export is incomplete: %w", err)
			}
			return nil
		})
	})
	if err == nil {
		fmt.Fprintf(command.ErrOrStderr(), "Exported %d keys at timestamp %d.\n", e.keyCount, e.timestamp)
	}
	return err
}

func (e *valueExport) writeOutput(command *cobra.Command, writeValues func(destination io.Writer) error) error {
	if e.outputPath == "" {
		return writeValues(command.OutOrStdout())
	}
	file, err := disk.CreateAtomicFile(disk.OS{}, e.outputPath)
	if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	if err := writeValues(file); err != nil {
		file.Discard()
		return err
	}
	return file.Commit()
}

func (e *valueExport) beginOutput(destination io.Writer, progress *progressWatchdog) {
	e.output, e.escapesText, e.progress = bufio.NewWriterSize(destination, exportBufferBytes), isTerminal(destination), progress
	// A csv.Writer uses output itself as its buffer, and output keeps the first error for its Flush.
	e.rows = csv.NewWriter(e.output)
	if e.format == formatCSV {
		_ = e.rows.Write([]string{e.nameColumn, "key", e.valueColumn, "timestamp"})
	}
}

// writeRow takes the JSON text of a value, which no spreadsheet evaluates as a formula.
func (e *valueExport) writeRow(name, key, value string, timestamp int64) {
	e.keyCount++
	if e.escapesText {
		name, key, value = programtext.EscapeText(name), programtext.EscapeText(key), programtext.EscapeText(value)
	}
	if e.format == formatCSV {
		_ = e.rows.Write([]string{escapeFormula(name), escapeFormula(key), value, strconv.FormatInt(timestamp, 10)})
		return
	}
	// The errors of AppendQuote are for invalid UTF-8, which no address has.
	line := append(append(append(e.output.AvailableBuffer(), `{"`...), e.nameColumn...), `":`...)
	line, _ = jsontext.AppendQuote(line, name)
	line, _ = jsontext.AppendQuote(append(line, `,"key":`...), key)
	line = append(append(append(append(line, `,"`...), e.valueColumn...), `":`...), value...)
	line = strconv.AppendInt(append(line, `,"timestamp":`...), timestamp, 10)
	_, _ = e.output.Write(append(line, "}\n"...))
}

func (e *valueExport) finishBatch(timestamp int64, exportedShardCount uint32) error {
	e.timestamp = timestamp
	err := e.output.Flush()
	e.progress.reportProgress("Exported %d keys, %d%%...", e.keyCount, exportedShardCount*100/keyspace.ShardCount)
	return err
}

// escapeFormula prepends an apostrophe to text that a spreadsheet would evaluate. It also does so to text that begins
// with an apostrophe, so that distinct keys stay distinct.
func escapeFormula(text string) string {
	if strings.IndexAny(text, "=+-@'\t\r\n") == 0 {
		return "'" + text
	}
	return text
}
