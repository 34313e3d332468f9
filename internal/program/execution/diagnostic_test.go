package execution_test

import (
	"strings"
	"testing"

	"github.com/gendry-freight/reprise"
)

func TestPanicStackEndsAtTheProgram(t *testing.T) {
	diagnostic := startProgram(t, func(*reprise.Tx) (any, error) { panic("failure") }).LastStep.Diagnostic
	if !strings.Contains(diagnostic, t.Name()) || strings.Contains(diagnostic, "iter.Pull") {
		t.Errorf("expected the program's frame and none below it:\n%s", diagnostic)
	}
}
