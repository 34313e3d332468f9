package consensus

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger implements raft.Logger. The library's routine messages are logged at the debug level,
// because the Node reports role and membership changes itself.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) writeMessage(level slog.Level, format string, values ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft", "detail", fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(...any)          {}
func (l raftLogger) Debugf(string, ...any) {}

func (l raftLogger) Info(values ...any) { l.Infof("%s", fmt.Sprint(values...)) }
func (l raftLogger) Infof(format string, values ...any) {
	l.writeMessage(slog.LevelDebug, format, values...)
}

func (l raftLogger) Warning(values ...any)                 { l.Info(values...) }
func (l raftLogger) Warningf(format string, values ...any) { l.Infof(format, values...) }

func (l raftLogger) Error(values ...any) { l.Errorf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any) {
	l.writeMessage(slog.LevelError, format, values...)
}

func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }

func (l raftLogger) Panic(values ...any) { panic("raft: " + fmt.Sprint(values...)) }
func (l raftLogger) Panicf(format string, values ...any) {
	panic("raft: " + fmt.Sprintf(format, values...))
}
