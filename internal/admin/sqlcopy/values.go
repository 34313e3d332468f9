package sqlcopy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/gendry-freight/reprise/internal/format/payload"
)

// PostgreSQL refuses some values that a cluster accepts. One of them would stop the copy for good, so they are escaped.

// A number within these limits is in the range of PostgreSQL's numeric type.
const (
	maxNumberBytes    = 1000
	maxExponentDigits = 3
)

// textEscaper removes U+0000. Its escape character is the noncharacter U+FFFF, and distinct keys stay distinct.
var textEscaper = strings.NewReplacer("\x00", "\uffff0", "\uffff", "\uffff\uffff")

func escapeText(text string) string {
	if strings.Contains(text, "\x00") || strings.Contains(text, "\uffff") {
		text = textEscaper.Replace(text)
	}
	return strings.ToValidUTF8(text, "\ufffd")
}

func toNullableText(text string) any {
	if text == "" {
		return nil
	}
	return escapeText(text)
}

func toNullableTime(microseconds int64) any {
	if microseconds == 0 {
		return nil
	}
	return time.UnixMicro(microseconds)
}

// jsonConverter produces the text of jsonb values, in which nil is NULL. The zero value is ready for use.
type jsonConverter struct {
	// err is the first failure, and byteCount the size of all results.
	err       error
	byteCount int

	decoder       jsontext.Decoder
	encoder       jsontext.Encoder
	input, output bytes.Buffer
}

var lenientJSON = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

func (c *jsonConverter) convertPayload(data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	return c.convertText(payload.ToJSON(data))
}

func (c *jsonConverter) convertValue(value any) []byte { return c.convertText(json.Marshal(value)) }

// convertText takes the results of an encoder.
func (c *jsonConverter) convertText(text []byte, err error) []byte {
	c.input = *bytes.NewBuffer(text)
	c.output.Reset()
	c.decoder.Reset(&c.input, lenientJSON...)
	c.encoder.Reset(&c.output, lenientJSON...)
	for isComplete := false; err == nil && !isComplete; isComplete = c.decoder.StackDepth() == 0 {
		err = c.copyToken()
	}
	c.err, c.byteCount = cmp.Or(c.err, err), c.byteCount+c.output.Len()
	return bytes.Clone(c.output.Bytes())
}

// copyToken escapes a string, and turns a number beyond the limits into a string.
func (c *jsonConverter) copyToken() error {
	token, err := c.decoder.ReadToken()
	if err != nil {
		return err
	}
	if token.Kind() == '"' || token.Kind() == '0' && exceedsNumberLimits(token.String()) {
		token = jsontext.String(escapeText(token.String()))
	}
	return c.encoder.WriteToken(token)
}

func exceedsNumberLimits(number string) bool {
	index := strings.IndexAny(number, "eE")
	return len(number) > maxNumberBytes || index >= 0 && len(strings.TrimLeft(number[index+1:], "+-0")) > maxExponentDigits
}
