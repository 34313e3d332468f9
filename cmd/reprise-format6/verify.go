package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/admin/audit"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/program/programbuild"
)

type verifyOptions struct {
	executablePath string
	publicKeys     []string
	trust          audit.Trust
}

func newVerifyCommand() *cobra.Command {
	options := &verifyOptions{}
	command := &cobra.Command{
		Use:   "verify FILE --executable PATH",
		Short: "Replay an exported transaction offline, and check its hash and signatures",
		Long: `Check a file that export wrote, without a cluster: the executable's SHA-256, the transaction hash,
a replay of the input and the record, and the signature of each fetched reply.

The executable is run on this machine if its SHA-256 is the one in FILE.`,
		Example: "  reprise verify c-1.json --executable freight-v1 --public-key fuel-price=BASE64",
		Args:    cobra.ExactArgs(1),
		RunE:    options.verifyFile,
	}
	flags := command.Flags()
	flags.StringVar(&options.executablePath, "executable", "", "the deployed executable, or its source directory, as `PATH`")
	flags.StringArrayVar(&options.publicKeys, "public-key", nil, "an Ed25519 key of an endpoint, as `NAME=BASE64`; repeatable")
	flags.StringArrayVar(&options.trust.UnsignedEndpoints, "unsigned", nil, "the `NAME` of an endpoint whose replies need no signature; repeatable")
	flags.StringVar(&options.trust.Hash, "hash", "", "the transaction hash in `HEX`, from a source that you trust")
	flags.StringVar(&options.trust.Outcome, "outcome", "", "the `OUTCOME` from a source that you trust: committed or aborted:CODE")
	_ = command.MarkFlagRequired("executable") // It fails only for an unknown flag.
	return command
}

func parseVerifiers(texts []string) (map[string]*signing.Verifier, error) {
	keys, verifiers := map[string][]string{}, map[string]*signing.Verifier{}
	for index, text := range texts {
		name, key, _ := strings.Cut(text, "=")
		if name == "" || key == "" {
			return nil, fmt.Errorf("--public-key number %d is not of the form NAME=BASE64, where NAME is the endpoint", index+1)
		}
		keys[name] = append(keys[name], key)
		var err error
		verifiers[name], err = signing.NewVerifier(keys[name])
		if err != nil {
			return nil, fmt.Errorf("--public-key of endpoint %q: %w", name, err)
		}
	}
	return verifiers, nil
}

func (o *verifyOptions) verifyFile(command *cobra.Command, arguments []string) (err error) {
	if o.trust.Hash != "" && o.trust.Outcome == "" {
		return errors.New("--hash does not cover the outcome; also pass --outcome committed or --outcome aborted:CODE")
	}
	o.trust.Verifiers, err = parseVerifiers(o.publicKeys)
	if err != nil {
		return err
	}
	source, err := os.Open(arguments[0])
	if err != nil {
		return err
	}
	defer source.Close()
	file, err := audit.ReadFile(source)
	if err != nil {
		return fmt.Errorf("%s: %w", arguments[0], err)
	}
	executable, err := programbuild.Load(command.Context(), o.executablePath)
	if err != nil {
		return err
	}
	checks, err := audit.VerifyWithExecutable(command.Context(), file, executable, o.trust)
	if err != nil {
		return err
	}
	failureCount := 0
	for _, check := range checks {
		fmt.Fprintln(command.OutOrStdout(), check)
		if check.Failed {
			failureCount++
		}
	}
	if failureCount > 0 {
		return fmt.Errorf("transaction %q fails %d of %d checks", file.TransactionID, failureCount, len(checks))
	}
	if o.trust.Outcome == "" {
		fmt.Fprintf(command.OutOrStdout(), "The execution of %q is verified. Its outcome is not: that needs --outcome.\n", file.TransactionID)
		return nil
	}
	fmt.Fprintf(command.OutOrStdout(), "Transaction %q is verified.\n", file.TransactionID)
	return nil
}
