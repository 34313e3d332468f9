package monitoring

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/replica/phases"
)

func (m *Monitor) getPhaseReport() *reprisev1.PhaseReport {
	source := m.Statistics.Phases.GetReport()
	report := &reprisev1.PhaseReport{
		BucketBoundsMicros: phases.BucketBoundsMicros, Entries: convertBreakdown[phases.EntryPart](&source.Entries),
	}
	for index := range source.Programs {
		program := &source.Programs[index]
		for trigger := range phases.TriggerCount {
			if breakdown := convertBreakdown[phases.Phase](&program.Triggers[trigger]); breakdown != nil {
				breakdown.Program, breakdown.Trigger = program.Program, trigger.String()
				report.Resumptions = append(report.Resumptions, breakdown)
			}
		}
	}
	return report
}

// partName is phases.Phase or phases.EntryPart.
type partName interface {
	~uint8
	String() string
}

// convertBreakdown returns nil if source has no sample.
func convertBreakdown[Name partName](source *phases.Breakdown) *reprisev1.PhaseBreakdown {
	if source.Parts == nil {
		return nil
	}
	breakdown := &reprisev1.PhaseBreakdown{Total: convertHistogram("total", &source.Total)}
	for part := range source.Parts {
		breakdown.Parts = append(breakdown.Parts, convertHistogram(Name(part).String(), &source.Parts[part]))
	}
	return breakdown
}

func convertHistogram(name string, source *phases.Histogram) *reprisev1.PhaseHistogram {
	if *source == (phases.Histogram{}) {
		return &reprisev1.PhaseHistogram{Name: name}
	}
	return &reprisev1.PhaseHistogram{Name: name, Counts: source.Counts[:], SumsMicros: source.SumsMicros[:]}
}

// writePhases keeps one bucket per octave, because the buckets are multiplied by the label values.
func (w metricWriter) writePhases(report *reprisev1.PhaseReport) {
	write := func(name, help string, histogram *reprisev1.PhaseHistogram, labels ...string) {
		var sumMicros uint64
		for _, micros := range histogram.SumsMicros {
			sumMicros += micros
		}
		if len(histogram.Counts) > 0 {
			w.writeBuckets(name, help, report.BucketBoundsMicros, phases.BucketsPerOctave, histogram.Counts, sumMicros, labels...)
		}
	}
	for _, resumptions := range report.Resumptions {
		write("reprise_resumption_duration_seconds", "Time from a start or a wake-up to the outcome or the next suspension, from a weighted sample.",
			resumptions.Total, "program", resumptions.Program, "trigger", resumptions.Trigger)
		for _, phase := range resumptions.Parts {
			write("reprise_phase_duration_seconds", "Time that a resumption has spent in one phase, from a weighted sample.",
				phase, "program", resumptions.Program, "trigger", resumptions.Trigger, "phase", phase.Name)
		}
	}
	for _, part := range report.Entries.GetParts() {
		write("reprise_entry_part_duration_seconds", "Time that the log entry of a resumption has spent in one part, from a weighted sample.",
			part, "part", part.Name)
	}
}
