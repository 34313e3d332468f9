package phases

import (
	"slices"
	"sync"
	"time"
)

// A Recorder keeps the first maxProgramCount programs apart, and counts further ones as OtherProgram, which is no valid name.
const (
	maxProgramCount = 32
	OtherProgram    = "(other)"
)

// Report is cumulative for one process. Each sample counts as often as the number of resumptions that it stands for.
type Report struct {
	Programs []ProgramReport
	// Entries divides the entries of the sampled resumptions by EntryPart. An entry counts once for each of them.
	Entries Breakdown
}

// ProgramReport divides the resumptions of one program by Phase. A Breakdown without samples has no Parts.
type ProgramReport struct {
	Program  string
	Triggers [TriggerCount]Breakdown
}

// Recorder holds the histograms. It is safe for concurrent use, and its zero value is empty.
type Recorder struct {
	mutex  sync.Mutex
	report Report
}

// GetReport returns a copy of the histograms.
func (r *Recorder) GetReport() Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := Report{Programs: slices.Clone(r.report.Programs), Entries: r.report.Entries.clone()}
	for index := range report.Programs {
		for trigger := range TriggerCount {
			breakdown := &report.Programs[index].Triggers[trigger]
			*breakdown = breakdown.clone()
		}
	}
	return report
}

func (r *Recorder) recordResumption(t *trace) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ensureProgramLocked(t.program).Triggers[t.trigger].addParts(t.durations[:], t.weight)
}

func (r *Recorder) ensureProgramLocked(program string) *ProgramReport {
	programs := &r.report.Programs
	for index := range *programs {
		if (*programs)[index].Program == program || index == maxProgramCount {
			return &(*programs)[index]
		}
	}
	if len(*programs) == maxProgramCount {
		program = OtherProgram
	}
	*programs = append(*programs, ProgramReport{Program: program})
	return &(*programs)[len(*programs)-1]
}

func (r *Recorder) recordEntry(durations *[EntryPartCount]time.Duration, weight uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Entries.addParts(durations[:], weight)
}
