package reconcile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
)

// The values of ProcessedRequest.ReplyEncoding, and the Reply for an empty body.
const (
	textEncoding   = "text"
	base64Encoding = "base64"
	emptyReply     = "null"
)

// SetReply makes a release give body to the program. It may remove the white space of a successful reply, which is decoded.
func (r *ProcessedRequest) SetReply(status uint32, body []byte) {
	var compacted bytes.Buffer
	isJSON := jsontext.Value(body).IsValid() && json.Compact(&compacted, body) == nil && compacted.String() != emptyReply
	r.Status, r.ReplyEncoding = status, ""
	switch {
	case len(body) == 0:
		r.Reply = json.RawMessage(emptyReply)
	case isJSON && (httpstatus.IsSuccess(int(status)) || compacted.Len() == len(body)):
		r.Reply = compacted.Bytes()
	case utf8.Valid(body):
		r.ReplyEncoding = textEncoding
		r.Reply, _ = jsontext.AppendQuote(nil, body) // It fails only for invalid UTF-8.
	default:
		r.ReplyEncoding = base64Encoding
		r.Reply, _ = json.Marshal(body) // It cannot fail.
	}
}

// decodeReply reverses SetReply.
func (r *ProcessedRequest) decodeReply() (body []byte, err error) {
	switch r.ReplyEncoding {
	case "":
		if string(r.Reply) != emptyReply {
			body = r.Reply
		}
	case textEncoding:
		var text string
		err = json.Unmarshal(r.Reply, &text)
		body = []byte(text)
	case base64Encoding:
		err = json.Unmarshal(r.Reply, &body)
	default:
		return nil, fmt.Errorf("reply_encoding is %q, expected %s or %s", r.ReplyEncoding, textEncoding, base64Encoding)
	}
	if err != nil {
		return nil, fmt.Errorf("reply is no string with the reply_encoding %s: %w", r.ReplyEncoding, err)
	}
	return body, nil
}
