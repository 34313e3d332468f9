package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/admin/audit"
)

func TestTrustedHashRequiresTrustedOutcome(t *testing.T) {
	options := &verifyOptions{trust: audit.Trust{Hash: "ab"}}
	if err := options.verifyFile(newVerifyCommand(), []string{"audit.json"}); !strings.Contains(fmt.Sprint(err), "--outcome") {
		t.Errorf("the error is %v, expected one that names --outcome", err)
	}
}
