package main

import "github.com/spf13/cobra"

func addBackupCommands(*cobra.Command) {}
