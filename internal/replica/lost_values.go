package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/maprepair"
)

// The files of a data directory in which the release of format version 3 has lost map values.
const (
	supersededStepsFileName    = "superseded-steps"
	supersededStepsFileVersion = 1
	// stepHistoriesFileName is in a snapshot directory, unless engine.State.EncodeStepHistories was empty.
	stepHistoriesFileName    = "step-histories"
	stepHistoriesFileVersion = 1
	// repairReportFileName takes the hash of the content, so that no report replaces another.
	repairReportFileName = "map-repair-%016x.txt"
)

// lostValueHandler implements engine.LostValueHandler for one loaded state.
type lostValueHandler struct {
	fileSystem platform.FileSystem
	directory  string
	logger     *slog.Logger
	state      *engine.State
	data       *datastore.Store

	supersededSteps []engine.StepID
	// report is nil unless the snapshot was repaired. writtenHash is then the state hash in its dump.
	report      *maprepair.Report
	writtenHash uint64
}

func (h *lostValueHandler) RepairData(stateHash uint64, isExpectedHash func(uint64) bool) (isRepaired bool, err error) {
	h.writtenHash = stateHash
	err = h.data.RunWithoutLoop(func() (err error) {
		h.report, err = maprepair.Repair(h.data, h.state, isExpectedHash)
		return err
	})
	return h.report != nil, err
}

func (h *lostValueHandler) PutKeepingHash(address, value []byte) {
	hash := h.data.GetHash()
	h.data.Put(address, value)
	h.data.SetHash(hash)
}

func (h *lostValueHandler) ResetDataHash() { h.data.ResetHash() }

func (h *lostValueHandler) ReportMisread(transactionID string) {
	h.logger.Warn("under the previous release, a transaction read an absent or older value instead of a committed map value",
		"transaction", transactionID)
}

func (h *lostValueHandler) IsStepSuperseded(step engine.StepID) bool {
	return slices.Contains(h.supersededSteps, step)
}

// RecordSupersededStep blocks the loop, which restarts afterwards.
func (h *lostValueHandler) RecordSupersededStep(step engine.StepID) error {
	h.supersededSteps = append(h.supersededSteps, step)
	encoded, err := binary.Append(nil, binary.LittleEndian, h.supersededSteps)
	if err != nil {
		return err
	}
	path := filepath.Join(h.directory, supersededStepsFileName)
	return disk.WriteChecksummedFile(h.fileSystem, path, supersededStepsFileVersion, encoded)
}

func readSupersededSteps(fileSystem platform.FileSystem, directory string) ([]engine.StepID, error) {
	path := filepath.Join(directory, supersededStepsFileName)
	encoded, _, err := disk.ReadChecksummedFile(fileSystem, path, supersededStepsFileVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	steps := make([]engine.StepID, len(encoded)/binary.Size(engine.StepID{}))
	_, err = binary.Decode(encoded, binary.LittleEndian, steps)
	return steps, err
}

func (l *stateLoader) writeStepHistories(encoded []byte, directory string) error {
	if len(encoded) == 0 {
		return nil
	}
	path := filepath.Join(directory, stepHistoriesFileName)
	return disk.WriteChecksummedFile(l.storeConfig.FileSystem, path, stepHistoriesFileVersion, encoded)
}

func (l *stateLoader) loadStepHistories(state *engine.State, directory string) error {
	path := filepath.Join(directory, stepHistoriesFileName)
	encoded, _, err := disk.ReadChecksummedFile(l.storeConfig.FileSystem, path, stepHistoriesFileVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return state.LoadStepHistories(encoded)
}

// acceptRepair returns an error unless a replica can replay its log on the loaded state. It stores the report of a
// repair, because the next snapshot has only the selected values.
func (h *lostValueHandler) acceptRepair() error {
	if h.report == nil {
		return nil
	}
	h.noteSuspectKeys()
	text := h.report.FormatFindings()
	path := filepath.Join(h.directory, fmt.Sprintf(repairReportFileName, xxh3.HashString(text)))
	if err := disk.WriteFileAtomically(h.fileSystem, path, []byte(text)); err != nil {
		return err
	}
	if h.report.HasLostCounter() {
		return fmt.Errorf("%w: the previous release has overwritten a counter that %s lists; restore a backup, and %s",
			platform.ErrIrreproducibleState, path, engine.LostMapValuesRemedy)
	}
	h.logger.Warn("repaired map entries that the previous release had lost; "+engine.LostMapValuesRemedy,
		"count", len(h.report.Findings), "verified", h.report.IsVerified, "report", path)
	return nil
}

// checkRepairedHashes names the remedy for a group in which no majority has repaired lost map values to one state hash.
// It postpones the reload of an outvoted replica, which would reach the same hash, since the remedy needs all five.
func (r *Replica) checkRepairedHashes() {
	d := r.divergence
	if r.machine.state == nil || !r.machine.state.HasLostMapValues() && !r.replayCheck.isUpgradeUnconfirmed || d.isDiverged {
		return
	}
	remedy := "run 'reprise cluster upgrade --to 4', and " + engine.LostMapValuesRemedy
	if r.machine.state.HasVersion4() {
		remedy = `give all nodes the same snapshot, as in "Replicas without a majority" in docs/upgrade.md`
	}
	for _, own := range slices.Backward(d.hashes[r.config.Self.Slot]) {
		if _, exists := d.findCommonHash(own.Index, platform.Majority); exists {
			return
		}
		reportCount := 0
		for slot := range platform.GroupSize {
			if _, exists := d.findHash(slot, own.Index); exists {
				reportCount++
			}
		}
		if reportCount == platform.GroupSize {
			d.reloadTime = r.config.Loop.Now() + reloadTimeout
			r.alarms.raiseAlarm(alarmDiverged, statusTimeout, "the replicas have different state hashes after the repair "+
				"of lost map values; "+remedy)
			return
		}
	}
}

// noteSuspectKeys passes the findings of the repair, if there was one, to the state.
func (h *lostValueHandler) noteSuspectKeys() {
	if h.report == nil {
		return
	}
	for _, finding := range h.report.Findings {
		switch finding.Status {
		case maprepair.StatusConfirmed, maprepair.StatusCounterRestored:
			h.state.NoteSuspectKey(finding.Address, false)
		case maprepair.StatusNameLost:
			h.quarantineCandidates(finding.Address)
		default:
			h.state.NoteSuspectKey(finding.Address, true)
		}
	}
}

// quarantineCandidates covers each declared map whose name differs from that of address at most in the first byte.
func (h *lostValueHandler) quarantineCandidates(address []byte) {
	damagedName, keyParts := keyspace.SplitAddress(address)
	for _, deployment := range h.state.GetDeployments() {
		for _, name := range deployment.Manifest.GetMaps() {
			candidate := keyspace.NewAddress(keyspace.Map, name, keyParts...)
			if name != "" && name[1:] == damagedName[1:] && h.state.OwnsAddress(candidate) {
				h.state.NoteSuspectKey(candidate, true)
			}
		}
	}
}
