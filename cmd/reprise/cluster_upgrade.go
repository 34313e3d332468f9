package main

import "github.com/spf13/cobra"

func addUpgradeCommand(*cobra.Command) {}
