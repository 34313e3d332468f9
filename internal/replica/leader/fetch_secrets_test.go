package leader

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// fetcherWithSecrets has every endpoint, with the SecretsHash 1.
type fetcherWithSecrets struct{ platform.Fetcher }

func (fetcherWithSecrets) GetEndpoint(string) (platform.Endpoint, bool) {
	return platform.Endpoint{SecretsHash: 1}, true
}

func TestLeadersFileAlonePermitsNoRequest(t *testing.T) {
	agreed, compared := &enginepb.Configuration{}, []*peerpb.EndpointSecrets{{Name: "bank", Hash: 1}}
	for name, test := range map[string]struct {
		configuration *enginepb.Configuration
		votes         secretVotes
		isUsable      bool
	}{
		"agreed":                      {agreed, secretVotes{compared, []string{"feed"}}, true},
		"no configuration":            {nil, secretVotes{compared, nil}, false},
		"outvoted":                    {agreed, secretVotes{compared, []string{"bank"}}, false},
		"reloaded after a comparison": {agreed, secretVotes{[]*peerpb.EndpointSecrets{{Name: "bank", Hash: 2}}, nil}, false},
	} {
		f := &fetchScheduler{fetchConfig: fetchConfig{fetcher: fetcherWithSecrets{}}, configuration: test.configuration, secrets: test.votes}
		if problem := f.getEndpoint("bank").Problem; (problem == "") != test.isUsable {
			t.Errorf("%s: the problem is %q, expected none: %t", name, problem, test.isUsable)
		}
	}
}
