package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/audit"
)

const exportTimeout = 30 * time.Second

func newExportCommand() *cobra.Command {
	var addresses []string
	var outputPath string
	command := &cobra.Command{
		Use:     "export ID",
		Short:   "Write a finished transaction as a file for verify",
		Example: "  reprise export c-1 --output c-1.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := exportTransaction(command.Context(), addresses, arguments[0])
			if err != nil {
				return err
			}
			if outputPath != "" {
				return os.WriteFile(outputPath, file.Encode(), 0o600)
			}
			_, err = command.OutOrStdout().Write(file.Encode())
			return err
		},
	}
	command.Flags().StringSliceVar(&addresses, "address", []string{"127.0.0.1:" + strconv.Itoa(defaultPort)}, "the client `HOST:PORT` of any node; repeatable")
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write to `FILE` (default: standard output)")
	return command
}

func exportTransaction(ctx context.Context, addresses []string, id string) (*audit.File, error) {
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	connectContext, cancelConnect := context.WithTimeout(ctx, connectTimeout)
	defer cancelConnect()
	cluster, err := client.New(connectContext, addresses)
	if err != nil {
		return nil, fmt.Errorf("connect to the cluster: %w", err)
	}
	defer cluster.Close()
	transactions, err := cluster.LookupWithAudit(ctx, id)
	if err != nil {
		return nil, err
	}
	return audit.NewFile(cluster.GetTopology().ClusterId, transactions[0])
}
