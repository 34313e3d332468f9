package main

import (
	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/cmd/internal/versioncommand"
)

func addVersion(root *cobra.Command) { versioncommand.AddTo(root) }
