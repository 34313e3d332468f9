package programbuild

import (
	"errors"
	"strings"
	"testing"
)

func TestVetErrorNamesANewerToolchain(t *testing.T) {
	cause := errors.New("could not import")
	for toolchainVersion, isExpected := range map[string]bool{"go1.27.3": true, "go1.27rc1": true, "go1.26.9": false, "go1.25.0": false, "": false} {
		err := explainNewerToolchain(cause, toolchainVersion, "go1.26.8")
		if !errors.Is(err, cause) || strings.Contains(err.Error(), "GOTOOLCHAIN=go1.26.8") != isExpected {
			t.Errorf("with %q the error is %q, expected the cause, and the remedy: %v", toolchainVersion, err, isExpected)
		}
	}
}
