package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/node"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestNodeInitRefusesAnExpiredTopology(t *testing.T) {
	createTopology := func(arguments ...string) (cluster *topology.Topology, path string) {
		t.Helper()
		directory, startTime := t.TempDir(), time.Now().Truncate(time.Second)
		testkit.RequireNoError(t, runCommand(t.Context(), append([]string{"cluster", "init", directory, "--allow-shared-hosts"}, arguments...)...))
		path = filepath.Join(directory, "topology.toml")
		cluster, err := topology.Load(path)
		testkit.RequireNoError(t, err)
		if creationTime := cluster.InitExpiryTime.Add(-node.InitPeriod); creationTime.Before(startTime) || creationTime.After(time.Now()) {
			t.Fatalf("init_expires_at is %v, expected %v after %v", cluster.InitExpiryTime, node.InitPeriod, startTime)
		}
		return cluster, path
	}
	cluster, path := createTopology("--cluster-id=x", "--groups=2", "127.0.0.1")
	getInitArguments := func(group int, directory string) []string {
		return []string{"node", "init", "--topology", path, fmt.Sprint("--group=", group), "--slot=0", "--data-dir", directory}
	}
	testkit.RequireNoError(t, runCommand(t.Context(), getInitArguments(0, t.TempDir())...))

	cluster.InitExpiryTime, cluster.Groups[1].IsAdded = time.Now().Add(-time.Second), true
	testkit.RequireNoError(t, cluster.Save(path))
	directory := t.TempDir()
	requireError(t, "init_expires_at", getInitArguments(0, directory)...)
	if entries, err := os.ReadDir(directory); len(entries) > 0 || err != nil {
		t.Errorf("the refused directory has %v with the error %v, expected nothing", entries, err)
	}
	testkit.RequireNoError(t, runCommand(t.Context(), getInitArguments(1, t.TempDir())...))

	cluster.InitExpiryTime = time.Time{}
	testkit.RequireNoError(t, cluster.Save(path))
	createTopology("--topology", path)
}
