package confirmation

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform/textfile"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// separators are those of a table's columns. A line with one is more likely a row than an ID.
const separators = ",;\t"

// ParseIDs reads a file with one ID per line, which may be a JSON string. It ignores blank lines, and white space around an ID.
func ParseIDs(content []byte) (ids []string, _ error) {
	decoded, err := textfile.Decode(content)
	if err != nil {
		return nil, err
	}
	// Spreadsheets for macOS end lines with a carriage return.
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(decoded))
	for index, line := range strings.Split(text, "\n") {
		id := strings.TrimSpace(line)
		switch {
		case id == "":
			continue
		case strings.HasPrefix(id, `"`):
			if json.Unmarshal([]byte(id), &id) != nil {
				return nil, fmt.Errorf("line %d begins with a quotation mark, but is not one JSON string; expected one ID per line", index+1)
			}
		case strings.ContainsAny(id, separators) || strings.ContainsRune(id, 0):
			return nil, fmt.Errorf("line %d has a comma, a semicolon, a tab or a zero byte; expected one ID per line in UTF-8, and such an ID in quotation marks", index+1)
		}
		if err := validation.CheckID(id); err != nil {
			return nil, fmt.Errorf("line %d: %s", index+1, err.Message)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// FormatID returns the line from which ParseIDs reads id. It is a JSON string if necessary, or with isQuoted.
func FormatID(id string, isQuoted bool) string {
	isPrintable := !strings.ContainsFunc(id, func(character rune) bool { return !strconv.IsPrint(character) })
	if !isQuoted && isPrintable && id == strings.TrimSpace(id) && id[0] != '"' && !strings.ContainsAny(id, separators) {
		return id
	}
	quoted, _ := json.Marshal(id) // A string always encodes.
	return string(quoted)
}
