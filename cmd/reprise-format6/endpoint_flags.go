package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"github.com/gendry-freight/reprise/internal/topology"
)

// endpointFlags describes endpoints on the command line.
type endpointFlags struct {
	path                                                               string
	urls, keys, headers, publicHeaders, idempotentNames, readOnlyNames []string
}

func (f *endpointFlags) registerFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.path, "endpoints-file", "", "a TOML `FILE` with the [endpoints.NAME] tables of a topology")
	flags.StringArrayVar(&f.urls, "endpoint", nil, "an endpoint that programs can fetch from, as `NAME=URL`; repeatable")
	flags.StringArrayVar(&f.keys, "endpoint-key", nil, "an Ed25519 key that signs the endpoint's replies, as `NAME=BASE64`; repeatable")
	flags.StringArrayVar(&f.headers, "endpoint-header", nil, "a credential for the endpoint's requests, as `NAME=HEADER:VALUE`; repeatable")
	flags.StringArrayVar(&f.publicHeaders, "endpoint-public-header", nil, "a header that is no secret, as `NAME=HEADER:VALUE`; repeatable")
	flags.StringArrayVar(&f.idempotentNames, "endpoint-idempotent", nil, "the `NAME` of an endpoint to which requests may be resent; repeatable")
	flags.StringArrayVar(&f.readOnlyNames, "endpoint-read-only", nil, "the `NAME` of an endpoint whose requests have no effect; repeatable")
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
		endpoints[name] = topology.Endpoint{URL: url, Headers: map[string]string{}, PublicHeaders: map[string]string{}}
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
			return addHeader(endpoint.Headers, header)
		}},
		{"--endpoint-public-header", "NAME=HEADER:VALUE", f.publicHeaders, func(endpoint *topology.Endpoint, header string) bool {
			return addHeader(endpoint.PublicHeaders, header)
		}},
		{"--endpoint-idempotent", "NAME", f.idempotentNames, func(endpoint *topology.Endpoint, value string) bool {
			endpoint.Idempotent, endpoint.ReadOnly = true, new(false)
			return value == ""
		}},
		{"--endpoint-read-only", "NAME", f.readOnlyNames, func(endpoint *topology.Endpoint, value string) bool {
			endpoint.ReadOnly = new(true)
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
	if f.path != "" {
		loaded, err := topology.LoadEndpoints(f.path)
		if err != nil {
			return nil, err
		}
		for name, endpoint := range loaded {
			if _, isDefined := endpoints[name]; isDefined {
				return nil, fmt.Errorf("--endpoint and --endpoints-file both define %q", name)
			}
			endpoints[name] = endpoint
		}
	}
	return endpoints, cmp.Or(topology.ValidateEndpoints(endpoints), topology.CheckSecrets(endpoints))
}

func addHeader(headers map[string]string, line string) (isValid bool) {
	name, value, isValid := strings.Cut(line, ":")
	headers[name] = strings.TrimSpace(value)
	return isValid
}
