package fetch

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"io"
	"net/http"
	"strings"
)

// decompressBody removes a Content-Encoding, which some services apply although the request accepts none.
func decompressBody(body []byte, header http.Header) ([]byte, error) {
	var reader io.Reader
	var err error
	switch name := strings.ToLower(header.Get("Content-Encoding")); {
	case len(body) > 0 && (name == "gzip" || name == "x-gzip"):
		reader, err = gzip.NewReader(bytes.NewReader(body))
	case len(body) > 0 && name == "deflate":
		reader, err = zlib.NewReader(bytes.NewReader(body))
	default:
		return body, nil
	}
	if err != nil {
		return nil, err
	}
	return readBody(reader, -1)
}
