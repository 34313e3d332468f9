package confirmation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestParseIDsAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	for _, content := range []string{"a\nb c\n", "\ufeffa\r\n\r\n  b c\t", "a\rb c\r", "\"a\"\n\"b c\" \n", "\xff\xfea\x00\n\x00b\x00 \x00c\x00"} {
		if ids, err := ParseIDs([]byte(content)); err != nil || !slices.Equal(ids, []string{"a", "b c"}) {
			t.Errorf("%q gives %q with the error %v, expected the IDs a and b c", content, ids, err)
		}
	}
}

func TestParseIDsNamesTheLineOfAnError(t *testing.T) {
	for _, line := range []string{"b,aborted", "b;aborted", "b\taborted", `"b","aborted"`, `"b`, `""`, "b\x00", "M\xfcller", strings.Repeat("b", 1<<16)} {
		if ids, err := ParseIDs([]byte("a\n" + line)); !strings.Contains(fmt.Sprint(err), "line 2") {
			t.Errorf("%.20q gives %q with the error %v, expected an error for line 2", line, ids, err)
		}
	}
}

func TestParseIDsReversesFormatID(t *testing.T) {
	for _, id := range []string{"a", " a", "a\u00a0", `"a"`, "a,b", "a\nb", "a\rb", "\ufeffa", "<ü>"} {
		if ids, err := ParseIDs([]byte(FormatID(id, false))); err != nil || !slices.Equal(ids, []string{id}) {
			t.Errorf("%q returns as %q with the error %v", id, ids, err)
		}
	}
}
