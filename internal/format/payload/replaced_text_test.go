package payload

import (
	"errors"
	"net"
	"strings"
	"testing"
)

// unescapedName replaces invalid UTF-8 as encoding/json does with GOEXPERIMENT=jsonv2.
type unescapedName struct{ text string }

func (n unescapedName) MarshalJSON() ([]byte, error) {
	return []byte(`"` + strings.ToValidUTF8(n.text, replacementCharacter) + `"`), nil
}

func TestReplacementWithoutAnEscapeIsRefused(t *testing.T) {
	type carrier struct {
		Name    unescapedName
		Address net.IP
	}
	for text, expected := range map[string]error{"M\xf6we": errInvalidText, "\ufffd\xf6": errInvalidText, "M\ufffdwe": nil} {
		value, codec := carrier{unescapedName{text}, net.IPv4(192, 0, 2, 1)}, NewCodec[carrier]()
		_, err := Marshal(value)
		requestErr := codec.CheckText(requireBytes(t)(codec.EncodeJSON(nil, &value)), &value)
		if !errors.Is(err, expected) || !errors.Is(requestErr, expected) {
			t.Errorf("%q: the errors are %v and %v, expected %v", text, err, requestErr, expected)
		}
	}
}
