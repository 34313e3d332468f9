package version2

import (
	"fmt"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
)

func newFailure(code, format string, arguments ...any) *version2pb.Failure {
	return &version2pb.Failure{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// describeAddress avoids %q, whose output depends on the Unicode tables of the Go release: the text
// becomes part of the replicated state.
func describeAddress(address []byte) string {
	name, keyParts := keyspace.SplitAddress(address)
	return name + `["` + strings.Join(keyParts, `", "`) + `"]`
}
