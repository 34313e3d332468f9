// Command replay records the log of a node, measures Apply on a log, and compares the engines of two commits on logs.
// It exits with status 1 if they differ. See package enginereplay.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"

	"github.com/gendry-freight/reprise/internal/testing/enginereplay"
)

const (
	usage = `usage: replay record [-group GROUP] [-groups COUNT] DATA_DIRECTORY LOG
       replay run [-entry INDEX] [-json] [-cpu-profile FILE] LOG
       replay compare [-reference COMMIT] LOG...`
	commandPackage = "./internal/testing/enginereplay/cmd/replay"
)

func main() {
	commands := map[string]func(*flag.FlagSet, []string) error{"record": recordLog, "run": runLog, "compare": compareLogs}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		exitWithUsage()
	}
	if err := commands[os.Args[1]](flag.NewFlagSet(os.Args[1], flag.ExitOnError), os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "replay:", err)
		os.Exit(1)
	}
}

func exitWithUsage() {
	fmt.Fprintln(os.Stderr, usage)
	os.Exit(2)
}

func recordLog(flags *flag.FlagSet, arguments []string) error {
	var header enginereplay.LogHeader
	flags.IntVar(&header.Group, "group", 0, "the node's `group`")
	flags.IntVar(&header.GroupCount, "groups", 1, "the `number` of groups with which the cluster was created")
	if flags.Parse(arguments) != nil || flags.NArg() != 2 {
		exitWithUsage()
	}
	return enginereplay.RecordNode(flags.Arg(1), header, flags.Arg(0))
}

func runLog(flags *flag.FlagSet, arguments []string) error {
	describedIndex := flags.Int("entry", -1, "end with the entry at this `index`, and print its outputs")
	printsJSON := flags.Bool("json", false, "print the whole report as JSON")
	profilePath := flags.String("cpu-profile", "", "write a CPU profile to `file`")
	if flags.Parse(arguments) != nil || flags.NArg() != 1 {
		exitWithUsage()
	}
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	report, err := enginereplay.Replay(flags.Arg(0), *describedIndex)
	if err != nil {
		return err
	}
	if *printsJSON {
		return json.NewEncoder(os.Stdout).Encode(report)
	}
	_, err = fmt.Printf("%s%d entries; %v\n", report.OutputText, len(report.OutputHashes), report)
	return err
}

// compareLogs must run in the root of the repository. This executable is the candidate.
func compareLogs(flags *flag.FlagSet, arguments []string) error {
	commit := flags.String("reference", "HEAD", "the `commit` of the reference")
	if flags.Parse(arguments) != nil || flags.NArg() == 0 {
		exitWithUsage()
	}
	candidate, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "reference-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	reference, err := buildCommit(*commit, directory)
	if err != nil {
		return err
	}
	var differences []error
	for _, path := range flags.Args() {
		differences = append(differences, enginereplay.Compare(reference, candidate, path, os.Stdout))
	}
	return errors.Join(differences...)
}

// buildCommit builds this command from the sources of commit, in the empty directory.
func buildCommit(commit, directory string) (executable string, err error) {
	sources, executable := filepath.Join(directory, "sources.tar"), filepath.Join(directory, "replay")
	for _, command := range []*exec.Cmd{
		exec.Command("git", "archive", "--output", sources, "--end-of-options", commit),
		exec.Command("tar", "-xf", sources, "-C", directory),
		exec.Command("go", "build", "-C", directory, "-trimpath", "-o", executable, commandPackage),
	} {
		if output, err := command.CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w\n%s", command, err, output)
		}
	}
	return executable, nil
}
