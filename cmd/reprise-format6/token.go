package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const defaultRevocationTimeout = 30 * time.Second

func newTokenCommand() *cobra.Command {
	command := newParentCommand("token", "Create, inspect and revoke the tokens of clients")
	command.AddCommand(newTokenCreateCommand(), newTokenInspectCommand(), newTokenRevokeCommand(), newRevocationsCommand())
	return command
}

func newTokenCreateCommand() *cobra.Command {
	var directory, outputPath, caFile string
	var scopeTexts, addresses []string
	var overwrites bool
	request := token.Request{Lifetime: token.DefaultLifetime}
	command := &cobra.Command{
		Use:   "create SUBJECT --scope SCOPE...",
		Short: "Sign a token with the cluster's token key",
		Long: `Sign a token for the holder named SUBJECT.

The token of a subject that has been revoked needs that subject's generation. It is read from the
cluster at --address, or given with --generation. Without an address, no node is contacted.

A scope is an action, optionally with limits. A pattern is a value, or a prefix followed by *.
  start[:program=PATTERN,id=PATTERN]
  send:sender=PATTERN[,channel=PATTERN|topic=PATTERN,key=PATTERN]
  read[:id=PATTERN]  or  read:counter=PATTERN|map=PATTERN[,key=PATTERN]
  cancel[:id=PATTERN]
  terminate[:id=PATTERN]
  metrics
  inspect
  backup
  administer`,
		Example: `  reprise token create carrier-7 --output carrier-7.token --scope send:sender=carrier-7 \
    --scope 'read:id=carrier-7/*' --scope read:counter=accounts,key=carrier-7`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Subject = arguments[0]
			for _, text := range scopeTexts {
				scope, err := token.ParseScope(text)
				if err != nil {
					return err
				}
				request.Scopes = append(request.Scopes, scope)
			}
			if command.Flags().Changed("generation") {
				addresses = nil
			}
			text, claims, err := issueToken(command, directory, addresses, caFile, request)
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%w; --credentials is %q, expected the directory that holds ca.crt and token.key", err, directory)
			} else if err != nil {
				return err
			}
			if outputPath == "" {
				_, err = fmt.Fprintln(command.OutOrStdout(), text)
			} else {
				err = checkTokenOutput(outputPath, overwrites)
				if err == nil {
					err = disk.WriteFileAtomically(disk.OS{}, outputPath, []byte(text+"\n"))
				}
			}
			if err == nil {
				fmt.Fprintf(command.ErrOrStderr(), "Token %s of %q expires at %s.\n", claims.ID, claims.Subject, claims.ExpiresAt.UTC().Format(time.RFC3339))
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&scopeTexts, "scope", nil, "a `SCOPE` that the token allows; repeatable")
	flags.Var(lifetimeValue{(*durationtext.Flag)(&request.Lifetime)}, "lifetime", "the time until the token expires, as in 90d or 12h")
	flags.StringVar(&directory, "credentials", defaultCredentialsDirectory, "the `DIRECTORY` that holds ca.crt and token.key")
	flags.StringVarP(&outputPath, "output", "o", "", "write to `FILE`, which only its owner can read (default: standard output)")
	flags.StringSliceVar(&addresses, "address", credentials.GetEnvironmentAddresses(), "the client `HOST:PORT` of a node that reports the subject's generation; $"+credentials.AddressVariable+" sets the default")
	flags.StringVar(&caFile, "ca", "", "the CA certificate `FILE` that verifies --address (default: $"+credentials.CAVariable+", or ca.crt in --credentials)")
	flags.Int64Var(&request.Generation, "generation", 0, "the subject's generation, as 'reprise token revocations' lists it")
	flags.BoolVar(&overwrites, "overwrite", false, "replace an unexpired token in the --output file; that token stays valid")
	cobra.CheckErr(command.MarkFlagRequired("scope"))
	return command
}

// issueToken gives request the generation that the cluster at addresses reports. Without an answer, the token is valid
// only for a subject that has never been revoked.
func issueToken(command *cobra.Command, directory string, addresses []string, caFile string, request token.Request) (string, *token.Claims, error) {
	if len(addresses) > 0 {
		// The operator's own token may be the revoked one.
		queryToken, _, err := credentials.IssueToken(directory, token.Request{Subject: rand.Text(), Scopes: token.Scopes{{Action: token.Administer}}, Lifetime: time.Hour})
		if err != nil {
			return "", nil, err
		}
		caFile = cmp.Or(caFile, os.Getenv(credentials.CAVariable), filepath.Join(directory, credentials.CAFileName))
		flags := clusterFlags{
			addresses: addresses, ignoresEnvironment: true, timeout: defaultRevocationTimeout,
			credentials: credentials.ClientSource{CAFile: caFile, Token: queryToken},
		}
		if err := flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
			revocations, err := cluster.ListRegistryEntries(ctx, token.RevocationPrefix)
			request.Generation = token.GetGeneration(revocations, request.Subject)
			return err
		}); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: the token is valid only if %q has never been revoked, because its generation is unknown: %v\n", request.Subject, err)
		}
	}
	return credentials.IssueToken(directory, request)
}

// readClaims decodes the token of source without verifying it.
func readClaims(source credentials.ClientSource) (*token.Claims, error) {
	text, err := source.LoadToken()
	if err != nil {
		return nil, err
	}
	if text == "" {
		return nil, fmt.Errorf("no token is given as FILE, in $%s or in $%s", credentials.TokenVariable, credentials.TokenFileVariable)
	}
	return token.Decode(text)
}

type tokenOutput struct {
	ID         string    `json:"id"`
	Subject    string    `json:"subject"`
	ClusterID  string    `json:"cluster_id"`
	IssueTime  time.Time `json:"issue_time"`
	ExpiryTime time.Time `json:"expiry_time"`
	IsExpired  bool      `json:"expired"`
	Scopes     []string  `json:"scopes"`
}

func newTokenInspectCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:   "inspect [FILE]",
		Short: "Show a token's ID, subject, expiry and scopes",
		Long:  "Show the token in FILE, or the one that the environment selects. Its signature and revocation are not checked.",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			claims, err := readClaims(credentials.ClientSource{TokenFile: strings.Join(arguments, "")}.ApplyEnvironment())
			if err != nil {
				return err
			}
			output := tokenOutput{
				ID: claims.ID, Subject: claims.Subject, ClusterID: claims.Audience[0], IssueTime: time.UnixMicro(claims.IssueTimeMicros).UTC(),
				ExpiryTime: claims.ExpiresAt.UTC(), IsExpired: !time.Now().Before(claims.ExpiresAt.Time),
			}
			for _, scope := range claims.Scopes {
				output.Scopes = append(output.Scopes, scope.String())
			}
			if printsJSON {
				return printJSON(command, output)
			}
			expiryLabel := "Expires:"
			if output.IsExpired {
				expiryLabel = "Expired:"
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "ID:      %q\nSubject: %q\nCluster: %q\nIssued:  %s\n%s %s\nScopes:  %q\n", output.ID, output.Subject,
				output.ClusterID, output.IssueTime.Format(time.RFC3339), expiryLabel, output.ExpiryTime.Format(time.RFC3339), output.Scopes)
			return err
		},
	}
	command.Flags().BoolVar(&printsJSON, "json", false, "print the result as JSON")
	return command
}

func newTokenRevokeCommand() *cobra.Command {
	var flags clusterFlags
	var ids, subjects []string
	command := &cobra.Command{
		Use:   "revoke [FILE]... [--id ID]... [--subject SUBJECT]...",
		Short: "Revoke tokens on every node",
		Long: `Revoke tokens, given as files, by their IDs, or as all that a subject has.

It requires a majority of every group, and takes a few seconds longer if a node is unreachable.`,
		RunE: func(command *cobra.Command, paths []string) error {
			entries, clusterIDs, err := listRevocationEntries(paths, ids, subjects)
			if err != nil {
				return err
			}
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				for index, clusterID := range clusterIDs {
					if connectedID := cluster.GetTopology().ClusterId; clusterID != connectedID {
						return fmt.Errorf("nothing was revoked: the token in %s belongs to cluster %q, but --address names cluster %q; revoke a token that a restore has kept with --id",
							paths[index], clusterID, connectedID)
					}
				}
				response, err := cluster.PutRegistryEntries(ctx, entries...)
				if err != nil {
					return fmt.Errorf("revoke: %w", err)
				}
				for index, revision := range response.Revisions {
					entries[index].Revision = revision
				}
				if nodes := response.UnreachableNodes; len(nodes) > 0 {
					fmt.Fprintf(command.ErrOrStderr(), "Nodes that did not answer, and synchronize before they accept tokens: %s\n", strings.Join(nodes, ", "))
				}
				if len(subjects) > 0 {
					fmt.Fprintf(command.ErrOrStderr(), "Nodes keep no list of issued tokens, so the subjects %q were not checked; 'reprise token inspect FILE' shows a token's subject.\n", subjects)
				}
				return printRevocations(command, entries, flags.printsJSON)
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultRevocationTimeout)
	command.Flags().StringArrayVar(&ids, "id", nil, "the `ID` of a token; repeatable")
	command.Flags().StringArrayVar(&subjects, "subject", nil, "revoke every existing token of `SUBJECT`; repeatable")
	return command
}

// listRevocationEntries returns one entry per argument, in order, and the cluster of each token in paths.
func listRevocationEntries(paths, ids, subjects []string) (entries []*reprisev1.RegistryEntry, clusterIDs []string, err error) {
	fromFile := func(path string, now time.Time) (*reprisev1.RegistryEntry, error) {
		claims, err := readClaims(credentials.ClientSource{TokenFile: path})
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w; an argument is a token FILE, so pass a subject with --subject and an ID with --id", err)
		} else if err != nil {
			return nil, err
		}
		clusterIDs = append(clusterIDs, claims.Audience[0])
		return claims.NewRevocation(now), nil
	}
	fromSubject := func(subject string, _ time.Time) (*reprisev1.RegistryEntry, error) {
		return token.NewSubjectRevocation(subject)
	}
	for _, kind := range []struct {
		texts    []string
		newEntry func(string, time.Time) (*reprisev1.RegistryEntry, error)
	}{{paths, fromFile}, {ids, token.NewIDRevocation}, {subjects, fromSubject}} {
		for _, text := range kind.texts {
			entry, err := kind.newEntry(text, time.Now())
			if err != nil {
				return nil, nil, err
			}
			entries = append(entries, entry)
		}
	}
	if len(entries) == 0 {
		return nil, nil, errors.New("expected a token FILE, --id or --subject")
	}
	return entries, clusterIDs, nil
}

func newRevocationsCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use: "revocations", Short: "List the revoked tokens and subjects", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				entries, err := cluster.ListRegistryEntries(ctx, token.RevocationPrefix)
				if err != nil {
					return fmt.Errorf("list revocations: %w", err)
				}
				return printRevocations(command, entries, flags.printsJSON)
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultRevocationTimeout)
	return command
}

func printRevocations(command *cobra.Command, entries []*reprisev1.RegistryEntry, printsJSON bool) error {
	revocations := token.ListRevocations(entries)
	if printsJSON {
		return printJSON(command, revocations)
	}
	table := newTable(command.OutOrStdout())
	fmt.Fprintln(table, "REVOKED\tNAME\tTIME\tGENERATION")
	for _, revocation := range revocations {
		generation := "-"
		if revocation.Generation != 0 {
			generation = fmt.Sprint(revocation.Generation)
		}
		fmt.Fprintf(table, "%s\t%q\t%s\t%s\n", revocation.Kind, revocation.Name, revocation.Time.Format(time.RFC3339), generation)
	}
	return table.Flush()
}
