package reprise

import (
	"cmp"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
)

// Form is the request type of an endpoint that takes application/x-www-form-urlencoded instead of JSON.
type Form map[string][]string

// requestOptions is what the methods of an Endpoint have chosen for its requests. It is immutable once it is shared.
type requestOptions struct {
	httprequest.Request
	// query is escaped. It joins Path in encodeRequest.
	query string
	// err is that of the first invalid argument.
	err error
}

// WithMethod returns a handle whose requests use GET, POST, PUT, PATCH or DELETE. The default is POST.
// GET needs the request type struct{}, with which DELETE has no body either.
func (p Endpoint[Request, Reply]) WithMethod(method string) Endpoint[Request, Reply] {
	p.copyOptions().Method = strings.ToUpper(method)
	return p
}

// WithPath returns a handle that appends segments to the path of the configured URL. Each is escaped, so a slash in one
// is no separator. If a segment is empty or could leave that path, like "..", Fetch aborts with invalid_argument.
func (p Endpoint[Request, Reply]) WithPath(segments ...string) Endpoint[Request, Reply] {
	options := p.copyOptions()
	for _, segment := range segments {
		options.Path = strings.TrimSuffix(options.Path, "/") + "/" + url.PathEscape(segment)
		options.err = cmp.Or(options.err, httprequest.CheckSegment(segment))
	}
	return p
}

// WithTrailingSlash returns a handle whose present path ends with a slash.
func (p Endpoint[Request, Reply]) WithTrailingSlash() Endpoint[Request, Reply] {
	options := p.copyOptions()
	options.Path = strings.TrimSuffix(options.Path, "/") + "/"
	return p
}

// WithQuery returns a handle that adds an escaped parameter to the query. A name may be repeated.
func (p Endpoint[Request, Reply]) WithQuery(name, value string) Endpoint[Request, Reply] {
	options := p.copyOptions()
	options.query = strings.TrimPrefix(options.query+"&"+url.QueryEscape(name)+"="+url.QueryEscape(value), "&")
	return p
}

// WithHeader returns a handle that sets a header, in place of an earlier or a public one. Its value is logged, so
// credentials belong into the topology. For such a header, a reserved one or a control character, Fetch aborts with
// invalid_argument.
//
// A request waits unsent while it would replace a secret header, or a parameter of the configured URL.
func (p Endpoint[Request, Reply]) WithHeader(name, value string) Endpoint[Request, Reply] {
	options := p.copyOptions()
	options.Headers = options.Headers.With(name, value)
	options.err = cmp.Or(options.err, httprequest.CheckRequestHeader(name, value))
	return p
}

// copyOptions gives p options that no other handle shares.
func (p *Endpoint[Request, Reply]) copyOptions() *requestOptions {
	p.options = new(*cmp.Or(p.options, &requestOptions{}))
	return p.options
}

// selectHeaders makes the requests of p those of FetchResponse.
func (p *Endpoint[Request, Reply]) selectHeaders(names []string) {
	options := p.copyOptions()
	options.ReadsResponse = true
	for _, name := range names {
		options.SelectedHeaders = append(options.SelectedHeaders, strings.ToLower(name))
	}
	options.SelectedHeaders = slices.Compact(slices.Sorted(slices.Values(options.SelectedHeaders)))
}

// encodeRequest returns the Operation.Body for request, which may use the capacity of buffer. checksText is false for a
// request that the engine already has, because the SDKs of earlier releases have sent invalid text.
func (p *Endpoint[Request, Reply]) encodeRequest(buffer []byte, request *Request, checksText bool) ([]byte, error) {
	body, err := p.requestCodec.EncodeJSON(buffer, request)
	if err == nil && checksText {
		err = p.requestCodec.CheckText(body, request)
	}
	if err != nil || p.options == nil {
		return body, err
	}
	chosen := p.options.Request
	if p.options.query != "" {
		chosen.Path += "?" + p.options.query
	}
	switch form, isForm := any(request).(*Form); {
	case isEmptyStruct(reflect.TypeFor[Request]()) && (chosen.Method == "GET" || chosen.Method == "DELETE"):
	case isForm:
		chosen.Body = []byte(url.Values(*form).Encode())
	default:
		chosen.Body = []byte(string(body)) // The copy keeps buffer on the stack of the program.
	}
	return chosen.Encode(), cmp.Or(p.options.err, chosen.Validate())
}
