package main

import "github.com/spf13/cobra"

func addCredentialCommands(*cobra.Command) {}
