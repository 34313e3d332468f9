// Package topology reads and writes the TOML file that describes a cluster.
package topology

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Topology is the content of a topology file. Every node of a cluster uses the same one.
type Topology struct {
	// ClusterID keeps nodes of different clusters from exchanging messages or data directories.
	ClusterID string `toml:"cluster_id"`
	// InitExpiryTime, unless zero, ends the period in which the disks of the initial groups may be initialized.
	InitExpiryTime time.Time `toml:"init_expires_at,omitzero"`
	// LeaderZone, unless empty, is the zone whose nodes should lead.
	LeaderZone string              `toml:"leader_zone,omitempty"`
	Groups     []Group             `toml:"groups"`
	Endpoints  map[string]Endpoint `toml:"endpoints,omitempty"`
	Archive    Archive             `toml:"archive,omitempty"`
	Settings   Settings            `toml:"settings,omitempty"`
}

// Group lists platform.GroupSize nodes by slot.
type Group struct {
	// IsAdded marks a group that the cluster was not created with.
	IsAdded bool `toml:"added,omitempty"`
	// IsRetired marks a removed group whose nodes need not run, and whose addresses are free. The cluster registry can set it too.
	IsRetired bool   `toml:"retired,omitempty"`
	Nodes     []Node `toml:"nodes,inline,multiline"`
}

// Node holds the host:port addresses of one node.
type Node struct {
	Peer   string `toml:"peer"`
	Client string `toml:"client"`
	// Zone names the machines that can fail together with this one. It may be empty.
	Zone string `toml:"zone,omitempty"`
	// Generation is zero for the addresses of a file, and the revision of the entry for those of the cluster registry.
	Generation int64 `toml:"-"`
}

// Endpoint is an external HTTP service that programs can fetch from.
type Endpoint struct {
	URL string `toml:"url"`
	// ReadOnly declares that a request has no effect, and implies Idempotent. It is nil if the file omits it.
	ReadOnly *bool `toml:"read_only,omitempty" json:",omitempty"`
	// Idempotent declares that the service answers a repeated idempotency key with the same reply.
	Idempotent bool `toml:"idempotent,omitempty"`
	// HTTP2 selects HTTP/2 also without TLS, and for a signed ReadOnly endpoint. Requests then share packets, which saves CPU
	// time (journal/multiplexed-fetches.md). It is off by default, because a service without HTTP/2 would then get no request,
	// or with TLS a connection for each. Set it for a busy service that speaks HTTP/2.
	HTTP2 bool `toml:"http2,omitempty" json:",omitempty"`
	// PublicKeys are Ed25519 keys in standard base64. If there is any, each reply must be signed by one.
	PublicKeys []string `toml:"public_keys,omitempty"`
	// PublicHeaders are added to each request. The value of every other header is a secret.
	PublicHeaders map[string]string `toml:"public_headers,omitempty" json:",omitempty"`
	// Headers holds credentials in the file itself.
	Headers map[string]string `toml:"headers,omitempty"`
	// HeaderFiles and HeaderVariables give a header the content of a file or of an environment variable on each node.
	HeaderFiles     map[string]string `toml:"header_files,omitempty"`
	HeaderVariables map[string]string `toml:"header_variables,omitempty"`
	// CAFile is a file on each node with the PEM certificates that replace the system's roots for this endpoint.
	// Its JSON tag has the same reason as that of KeyRetention.
	CAFile string `toml:"ca_file,omitempty" json:",omitempty"`
	// ClientCertificateFile is a file on each node with a PEM certificate chain. It also has the private key, unless
	// ClientKeyFile is set.
	ClientCertificateFile string `toml:"client_certificate_file,omitempty" json:",omitempty"`
	ClientKeyFile         string `toml:"client_key_file,omitempty" json:",omitempty"`
	// ProxyURL names an HTTP proxy through which all connections are tunneled.
	ProxyURL string  `toml:"proxy_url,omitempty" json:",omitempty"`
	OAuth2   *OAuth2 `toml:"oauth2,omitempty" json:",omitempty"`
	// SecretFingerprints lists the accepted secrets if each node has its own. By default, only those of a majority are.
	SecretFingerprints []Fingerprint `toml:"secret_fingerprints,omitempty" json:",omitempty"`
	// MaxConcurrency limits the requests in flight, and MaxRequestsPerSecond the attempts, of all groups together.
	MaxConcurrency       int     `toml:"max_concurrency,omitempty"`
	MaxRequestsPerSecond float64 `toml:"max_requests_per_second,omitempty" json:",omitempty"`
	// PipelineDepth is ignored. Files of earlier releases may have it.
	PipelineDepth int `toml:"pipeline_depth,omitempty"`
	// Timeout limits one attempt.
	Timeout Duration `toml:"timeout,omitempty"`
	// KeyRetention is how long the service remembers an idempotency key. It requires Idempotent.
	// Its JSON tag keeps the hash of endpoints without it equal to the one that earlier releases report.
	KeyRetention Duration `toml:"key_retention,omitempty" json:",omitempty"`
}

// OAuth2 describes the client credentials grant (RFC 6749, section 4.4), whose token authorizes each request.
type OAuth2 struct {
	TokenURL string `toml:"token_url"`
	ClientID string `toml:"client_id"`
	// Exactly one of these two names the client secret on each node.
	ClientSecretFile     string   `toml:"client_secret_file,omitempty"`
	ClientSecretVariable string   `toml:"client_secret_variable,omitempty"`
	Scopes               []string `toml:"scopes,omitempty"`
	// Parameters are added to the token request, such as an audience.
	Parameters map[string]string `toml:"parameters,omitempty"`
}

// IsReadOnly applies the default of ReadOnly, which is false.
func (e Endpoint) IsReadOnly() bool { return e.ReadOnly != nil && *e.ReadOnly }

// IsIdempotent reports whether a request may be sent again with the same idempotency key.
func (e Endpoint) IsIdempotent() bool { return e.Idempotent || e.IsReadOnly() }

// Duration is a time.Duration that is written as text, such as "250ms".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler. It writes no days, which the third release cannot read.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := durationtext.Parse(string(text))
	*d = Duration(parsed)
	return err
}

// ListNodeIDs returns all nodes, ordered by group, then by slot.
func (t *Topology) ListNodeIDs() (ids []platform.NodeID) {
	for groupIndex, group := range t.Groups {
		for slot := range group.Nodes {
			ids = append(ids, platform.NodeID{Group: groupIndex, Slot: slot})
		}
	}
	return ids
}

// Clone returns a copy whose nodes may be modified. It shares the endpoints with t.
func (t *Topology) Clone() *Topology {
	cloned := *t
	cloned.Groups = slices.Clone(t.Groups)
	for index, group := range t.Groups {
		cloned.Groups[index].Nodes = slices.Clone(group.Nodes)
	}
	return &cloned
}

// HasSameAddresses ignores the generation.
func (n Node) HasSameAddresses(other Node) bool {
	return n.Client == other.Client && n.Peer == other.Peer
}

// GetNode returns the addresses of the node with the given id.
func (t *Topology) GetNode(id platform.NodeID) Node { return t.Groups[id.Group].Nodes[id.Slot] }

// GetInitialGroupCount returns the number of groups with which the cluster was created.
func (t *Topology) GetInitialGroupCount() int {
	if index := slices.IndexFunc(t.Groups, func(group Group) bool { return group.IsAdded }); index >= 0 {
		return index
	}
	return len(t.Groups)
}

// GetShardMap returns the shard map with which the cluster was created.
func (t *Topology) GetShardMap() *keyspace.ShardMap {
	return keyspace.NewInitialShardMap(t.GetInitialGroupCount())
}

// Conflict is a node with this cluster's ID whose topology has another initial number of groups.
type Conflict struct {
	Node       platform.NodeID
	GroupCount int
}
