package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"github.com/gendry-freight/reprise/internal/topology"
)

// endpointFlags describes endpoints on the command line. Each flag is repeatable.
type endpointFlags struct {
	urls, keys, headers, idempotentNames []string
}

func (f *endpointFlags) registerFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.urls, "endpoint", nil, "an endpoint that programs can fetch from, as `NAME=URL`; repeatable")
	flags.StringArrayVar(&f.keys, "endpoint-key", nil, "an Ed25519 key that signs the endpoint's replies, as `NAME=BASE64`; repeatable")
	flags.StringArrayVar(&f.headers, "endpoint-header", nil, "a header for the endpoint's requests, as `NAME=HEADER:VALUE`; repeatable")
	flags.StringArrayVar(&f.idempotentNames, "endpoint-idempotent", nil, "the `NAME` of an endpoint to which requests may be resent; repeatable")
}

// parseEndpoints returns valid endpoints. Its errors quote no URL or header value, which may hold credentials.
func (f *endpointFlags) parseEndpoints() (map[string]topology.Endpoint, error) {
	endpoints := map[string]topology.Endpoint{}
	for _, text := range f.urls {
		name, url, ok := strings.Cut(text, "=")
		if !ok || strings.Contains(name, "://") {
			return nil, errors.New("--endpoint is not of the form NAME=URL")
		}
		if _, isDefined := endpoints[name]; isDefined {
			return nil, fmt.Errorf("--endpoint defines %q twice", name)
		}
		endpoints[name] = topology.Endpoint{URL: url, Headers: map[string]string{}}
	}
	for _, option := range []struct {
		flag, form string
		texts      []string
		apply      func(endpoint *topology.Endpoint, value string) (isValid bool)
	}{
		{"--endpoint-key", "NAME=BASE64", f.keys, func(endpoint *topology.Endpoint, key string) bool {
			endpoint.PublicKeys = append(endpoint.PublicKeys, key)
			return true
		}},
		{"--endpoint-header", "NAME=HEADER:VALUE", f.headers, func(endpoint *topology.Endpoint, header string) bool {
			name, value, ok := strings.Cut(header, ":")
			endpoint.Headers[name] = strings.TrimSpace(value)
			return ok
		}},
		{"--endpoint-idempotent", "NAME", f.idempotentNames, func(endpoint *topology.Endpoint, value string) bool {
			endpoint.Idempotent = true
			return value == ""
		}},
	} {
		for _, text := range option.texts {
			name, value, _ := strings.Cut(text, "=")
			endpoint, isDefined := endpoints[name]
			if !isDefined || !option.apply(&endpoint, value) {
				return nil, fmt.Errorf("%s is not of the form %s, with a NAME that --endpoint defines", option.flag, option.form)
			}
			endpoints[name] = endpoint
		}
	}
	return endpoints, topology.ValidateEndpoints(endpoints)
}
