package textfile

import (
	"bytes"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
)

// ReadJSONLines decodes each line of source that is not blank, and passes it to check with its number, from 1. It refuses
// unknown members, and ignores the letter case of their names.
func ReadJSONLines[Line any](source io.Reader, check func(line *Line, number int) error) (lines []Line, err error) {
	content, err := io.ReadAll(source)
	if err == nil {
		content, err = Decode(content)
	}
	if err != nil {
		return nil, err
	}
	for index, text := range bytes.Split(content, []byte("\n")) {
		if len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		var line Line
		err := json.Unmarshal(text, &line, json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true))
		if err == nil {
			err = check(&line, index+1)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		lines = append(lines, line)
	}
	return lines, nil
}
