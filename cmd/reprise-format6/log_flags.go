package main

import (
	"fmt"
	"io"
	"log/slog"
	"strings"

	"github.com/spf13/pflag"

	"github.com/gendry-freight/reprise/internal/platform"
)

// logFlags configure the log of a node or an exporter.
type logFlags struct {
	level, format string
}

func (f *logFlags) registerFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.level, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&f.format, "log-format", "text", "text or json")
}

// newLogger returns a logger whose every line names the node self.
func (f logFlags) newLogger(output io.Writer, self platform.NodeID) (*slog.Logger, error) {
	logger, err := f.newPlainLogger(output)
	if err != nil {
		return nil, err
	}
	return logger.With("node", self), nil
}

func (f logFlags) newPlainLogger(output io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.level)); err != nil {
		return nil, fmt.Errorf("--log-level is %q, expected debug, info, warn or error", f.level)
	}
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: formatAttribute}
	switch strings.ToLower(f.format) {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	default:
		return nil, fmt.Errorf("--log-format is %q, expected text or json", f.format)
	}
}

// formatAttribute gives node IDs and durations the same form in JSON as in text.
func formatAttribute(_ []string, attribute slog.Attr) slog.Attr {
	if stringer, isStringer := attribute.Value.Any().(fmt.Stringer); isStringer && attribute.Value.Kind() != slog.KindTime {
		return slog.String(attribute.Key, stringer.String())
	}
	return attribute
}
