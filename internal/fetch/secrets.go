package fetch

import (
	"bytes"
	"encoding/base64"
	"net/textproto"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// minMaskedBytes keeps values such as "1" or "json" from garbling error replies.
	minMaskedBytes = 6
	// minCredentialBytes keeps a reply from being refused for a value that it contains by coincidence.
	minCredentialBytes = 16
)

var credentialNamePattern = regexp.MustCompile(`(?i)auth|key|token|secret|passw|cookie|signature`)

// secrets keeps an endpoint's headers and query out of records. Services quote them in replies, as in
// "invalid key KEY" or "no route for /quote?key=KEY". It is immutable.
type secrets struct {
	// values are all header and query values, longest first. They are masked in error replies.
	values [][]byte
	// credentials are the values that are certainly confidential. A 2xx reply cannot be masked, because
	// its signature and its meaning would change, so one that contains any of them is refused.
	credentials [][]byte
}

// newSecrets takes the resolved headers of settings.
func newSecrets(settings topology.Endpoint, headers map[string]string, rawQuery string) secrets {
	var s secrets
	for name, value := range headers {
		_, isInline := settings.Headers[name]
		isCredential := !isInline || credentialNamePattern.MatchString(name)
		value = textproto.TrimString(value) // As http.Header.Write sends it.
		// Services also quote the part after a scheme such as "Bearer", and the password of "Basic".
		lastWord := value[strings.LastIndexAny(value, " \t")+1:]
		s.addValues(isCredential, value, lastWord)
		if decoded, err := base64.StdEncoding.DecodeString(lastWord); err == nil && strings.HasPrefix(strings.ToLower(value), "basic ") {
			_, password, _ := strings.Cut(string(decoded), ":")
			s.addValues(isCredential, password)
		}
	}
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		name, value, hasValue := strings.Cut(parameter, "=")
		if !hasValue {
			value = name
		}
		decoded, _ := url.QueryUnescape(value) // Without a valid encoding only the raw form can be quoted.
		s.addValues(credentialNamePattern.MatchString(name), value, decoded)
	}
	slices.SortFunc(s.values, func(a, b []byte) int { return len(b) - len(a) })
	return s
}

// addValues adds each value, and the form with escaped slashes that some JSON encoders write.
func (s *secrets) addValues(isCredential bool, values ...string) {
	for _, value := range values {
		values = append(values, strings.ReplaceAll(value, "/", `\/`))
	}
	for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
		if len(value) >= minMaskedBytes {
			s.values = append(s.values, []byte(value))
		}
		if isCredential && len(value) >= minCredentialBytes {
			s.credentials = append(s.credentials, []byte(value))
		}
	}
}

// filterReply returns reply without secrets. Masking keeps the body's length.
func (s secrets) filterReply(reply platform.FetchResult) platform.FetchResult {
	if reply.HTTPStatus/100 != 2 {
		for _, value := range s.values {
			reply.Body = bytes.ReplaceAll(reply.Body, value, bytes.Repeat([]byte("*"), len(value)))
		}
	} else if slices.ContainsFunc(s.credentials, func(value []byte) bool { return bytes.Contains(reply.Body, value) }) {
		return platform.FetchResult{
			Status: platform.FetchReplyHasSecret, HTTPStatus: reply.HTTPStatus,
			Detail: "the reply contains a credential of the endpoint and was discarded",
		}
	}
	return reply
}
