package compute

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestWaitRepeatsAPanicAfterAllTasksHaveEnded(t *testing.T) {
	hasRun := false
	defer func() {
		if failure := recover(); failure != "first" || !hasRun {
			t.Errorf("wait panics with %v and hasRun is %t, expected the first panic and true", failure, hasRun)
		}
	}()
	StartTasks(func() { panic("first") }, func() { hasRun = true }, func() { panic("second") })()
}

func TestParserGetsTheBytesAndTheErrorOfItsSource(t *testing.T) {
	readErr := errors.New("injected read error")
	var content []byte
	err := ParseWhileReading(io.MultiReader(strings.NewReader("content"), iotest.ErrReader(readErr)), 2, func(reader io.Reader) (err error) {
		content, err = io.ReadAll(reader)
		return err
	})
	if string(content) != "content" || !errors.Is(err, readErr) {
		t.Errorf("the parser has read %q with the error %v, expected all bytes and %v", content, err, readErr)
	}
}

func TestParserMayEndBeforeItsSource(t *testing.T) {
	parseErr := errors.New("injected parse error")
	if err := ParseWhileReading(strings.NewReader("content"), 2, func(io.Reader) error { return parseErr }); !errors.Is(err, parseErr) {
		t.Errorf("the error is %v, expected %v", err, parseErr)
	}
}
