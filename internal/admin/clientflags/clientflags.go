// Package clientflags gives commands the flags for a cluster's credentials.
package clientflags

import (
	"github.com/spf13/pflag"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
)

// Register adds the flags that set source. Call source.ApplyEnvironment once they are parsed: a default
// from the environment would print the token in the help text.
func Register(flags *pflag.FlagSet, source *credentials.ClientSource) {
	flags.StringVar(&source.CAFile, "ca", "", "the cluster's CA certificate `FILE`, which enables TLS (default: $"+credentials.CAVariable+")")
	flags.StringVar(&source.TokenFile, "token-file", "", "the `FILE` that holds the token (default: $"+credentials.TokenFileVariable+")")
	flags.StringVar(&source.Token, "token", "", "the `TOKEN` itself, which the machine's other users can then see (default: $"+credentials.TokenVariable+")")
}

// GetOptions returns the options that give a client the credentials of source.
func GetOptions(source credentials.ClientSource) []client.Option {
	return []client.Option{client.WithCAFile(source.CAFile), client.WithToken(source.Token), client.WithTokenFile(source.TokenFile)}
}
