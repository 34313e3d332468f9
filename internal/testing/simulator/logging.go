package simulator

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
)

// logHandler counts the messages of one node and, if the run is logged, prints them with the virtual time.
type logHandler struct{ node *Node }

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || h.node.cluster.options.LogOutput != nil
}

func (h logHandler) WithAttrs([]slog.Attr) slog.Handler { return h }
func (h logHandler) WithGroup(string) slog.Handler      { return h }

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	c := h.node.cluster
	if record.Level >= slog.LevelInfo {
		c.coverage["log: "+record.Message]++
	}
	c.writeLogLine(h.node.ID.String(), record)
	return nil
}

// logEvent counts and logs an action of the simulator. attributes are those of slog.Logger.Info.
func (c *Cluster) logEvent(name string, attributes ...any) {
	c.coverage[name]++
	c.logDetail(name, attributes...)
}

// logDetail is logEvent without the count.
func (c *Cluster) logDetail(name string, attributes ...any) {
	if c.options.LogOutput != nil {
		record := slog.Record{Message: name}
		record.Add(attributes...)
		c.writeLogLine("sim", record)
	}
}

func (c *Cluster) writeLogLine(source string, record slog.Record) {
	if c.options.LogOutput == nil {
		return
	}
	var line strings.Builder
	fmt.Fprintf(&line, "%10.6f %s %s", c.World.Now().Seconds(), source, record.Message)
	record.Attrs(func(attribute slog.Attr) bool {
		fmt.Fprintf(&line, " %s=%v", attribute.Key, attribute.Value)
		return true
	})
	fmt.Fprintln(c.options.LogOutput, line.String())
}
