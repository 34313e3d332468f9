package main

import "github.com/spf13/cobra"

func addTransactionCommands(*cobra.Command) {}
