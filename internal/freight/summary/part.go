package summary

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/parallel"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// outline is one player's share of what defines the steady phase and the bursts. Like part, it is exchanged with package gob.
type outline struct {
	ReadyTimes distribution
	// LastStartAt is the time of the last contract.
	LastStartAt trace.Time
	// BurstCandidates has the Kind, At, ContractCount and Duration of each arrival and deadline.
	BurstCandidates []Burst
}

func newOutline(index *trace.Index, result *checker.Result) (o outline) {
	parallel.RunTasks(func() {
		readyTimes := make([]trace.Time, 0, index.Contracts.Len())
		for contractIndex := range index.Contracts.Len() {
			terms := index.Contracts.Get(contractIndex)
			o.LastStartAt = terms.At
			if terms.GetReadyAt() != trace.Never {
				readyTimes = append(readyTimes, terms.GetReadyAt())
			}
		}
		o.ReadyTimes = newDistribution(readyTimes)
	}, func() { o.BurstCandidates = listBurstCandidates(index, result) })
	return o
}

func findSteadyPhase(outlines []outline) (phase SteadyPhase, firstReadyAt trace.Time) {
	readyTimes := mergeDistributions(outlines, func(o *outline) distribution { return o.ReadyTimes })
	count := readyTimes.getCount()
	if count == 0 {
		return SteadyPhase{}, trace.Never
	}
	var lastStartAt trace.Time
	for _, o := range outlines {
		lastStartAt = max(lastStartAt, o.LastStartAt)
	}
	edge := count / edgeDivisor
	phase = SteadyPhase{StartAt: readyTimes.getTime(edge), EndAt: readyTimes.getTime(count - 1 - edge)}
	if lastStartAt > readyTimes.getTime(count/2) {
		phase.EndAt = min(phase.EndAt, lastStartAt)
	}
	phase.EndAt = max(phase.EndAt, phase.StartAt+trace.Second)
	return phase, readyTimes[0].Time
}

// latencyKind selects a list of latencies.
type latencyKind int

const (
	kindSettlement latencyKind = iota
	kindUnaffected
	kindStart
	// The series has the kinds above.
	kindProof
	kindArrival
	kindOrdinary
	kindLoadStart
	kindRead
	latencyKindCount
	seriesKindCount = kindProof
)

// part is one player's share of a Summary.
type part struct {
	Decision                        checker.Decision
	ContractCount, FeedRequestCount int
	OutcomeCounts                   map[string]int
	// OfferedCount, SettledCount and CommitTimes cover the steady phase. CommitTimes is indexed by home group.
	OfferedCount, SettledCount int
	CommitTimes                []distribution
	Latencies                  [latencyKindCount]distribution
	Seconds                    []secondPart
	// Bursts is parallel to those of the summary.
	Bursts []burstPart
	// Usage has the CPU time of the whole steady phase, in microseconds.
	Usage Usage
}

type secondPart struct {
	SettledCount int
	Latencies    [seriesKindCount]distribution
}

// newPart takes from s the steady phase and the bursts. isRounded makes the part small enough to send.
func newPart(s *Summary, firstReadyAt trace.Time, index *trace.Index, result *checker.Result, samples []Sample, isRounded bool) part {
	p := part{Decision: result.Decision, ContractCount: len(result.Contracts), FeedRequestCount: result.FeedRequestCount, OutcomeCounts: map[string]int{}}
	summarize := newDistribution
	if isRounded {
		summarize = func(latencies []trace.Time) distribution { return newDistribution(latencies).roundUp() }
	}
	parallel.RunTasks(func() {
		p.addCounts(&s.Steady, index, result)
		p.Usage = newUsage(samples, s.Steady, result, firstReadyAt)
		for _, burst := range s.Bursts {
			p.Bursts = append(p.Bursts, newBurstPart(burst, index, result, summarize))
		}
	}, func() { p.addLatencies(s.Bursts, firstReadyAt, index, result, summarize) })
	return p
}

func (p *part) addCounts(steady *SteadyPhase, index *trace.Index, result *checker.Result) {
	outcomeCounts := make([]int, len(result.OutcomeNames))
	var commitTimesByGroup [][]trace.Time
	for contractIndex := range result.Contracts {
		contract := &result.Contracts[contractIndex]
		outcomeCounts[contract.Outcome]++
		if steady.containsTime(index.Contracts.Get(contractIndex).At) {
			p.OfferedCount++
		}
		for len(commitTimesByGroup) <= int(contract.Group) {
			commitTimesByGroup = append(commitTimesByGroup, []trace.Time{steady.StartAt, steady.EndAt})
		}
		if contract.Outcome == checker.OutcomeCommitted && steady.containsTime(contract.FinishedAt) {
			p.SettledCount++
			commitTimesByGroup[contract.Group] = append(commitTimesByGroup[contract.Group], contract.FinishedAt)
		}
	}
	for outcome, count := range outcomeCounts {
		if count > 0 {
			p.OutcomeCounts[result.OutcomeNames[outcome]] = count
		}
	}
	for _, times := range commitTimesByGroup {
		p.CommitTimes = append(p.CommitTimes, newDistribution(times))
	}
}

func (p *part) addLatencies(bursts []Burst, firstReadyAt trace.Time, index *trace.Index, result *checker.Result, summarize func([]trace.Time) distribution) {
	isUnaffected := newUnaffectedFilter(index, result)
	var lists [latencyKindCount][]trace.Time
	var listsBySecond [][seriesKindCount][]trace.Time
	getSecond := func(at trace.Time) int {
		second := int(min(max(at/trace.Second, 0), maxSeriesLength))
		for len(p.Seconds) <= second {
			p.Seconds, listsBySecond = append(p.Seconds, secondPart{}), append(listsBySecond, [seriesKindCount][]trace.Time{})
		}
		return second
	}
	addLatency := func(kind latencyKind, scheduledAt, answeredAt trace.Time) {
		latency := getLatency(scheduledAt, answeredAt)
		lists[kind] = append(lists[kind], latency)
		if kind < seriesKindCount {
			second := getSecond(scheduledAt)
			listsBySecond[second][kind] = append(listsBySecond[second][kind], latency)
		}
	}
	for contractIndex := range result.Contracts {
		terms, contract := index.Contracts.Get(contractIndex), &result.Contracts[contractIndex]
		switch {
		case contractIndex < index.InheritedCount:
		case terms.At < firstReadyAt:
			addLatency(kindLoadStart, terms.At, contract.StartedAt)
		default:
			addLatency(kindStart, terms.At, contract.StartedAt)
		}
		if !hasSettlementLatency(terms, contract) {
			continue
		}
		isProof := !terms.IsTriggeredByArrival
		for kind, isIncluded := range [latencyKindCount]bool{
			kindSettlement: true, kindProof: isProof, kindArrival: !isProof, kindUnaffected: isProof && isUnaffected(contractIndex),
			kindOrdinary: len(bursts) > 0 && !isInBurst(terms, index.EndAt, bursts),
		} {
			if isIncluded {
				addLatency(latencyKind(kind), terms.GetReadyAt(), contract.FinishedAt)
			}
		}
		if contract.Outcome == checker.OutcomeCommitted {
			second := getSecond(contract.FinishedAt)
			p.Seconds[second].SettledCount++
		}
	}
	for readIndex := range result.Reads {
		if index.OwnsRead(readIndex) {
			addLatency(kindRead, index.Reads.Get(readIndex).At, result.Reads[readIndex].ReceivedAt)
		}
	}
	parallel.VisitIndexes(len(p.Seconds), 1, func(second int) {
		for kind, latencies := range listsBySecond[second] {
			p.Seconds[second].Latencies[kind] = summarize(latencies)
		}
	})
	parallel.VisitIndexes(len(lists), 1, func(kind int) { p.Latencies[kind] = summarize(lists[kind]) })
}

// addParts completes a summary that has its steady phase and its bursts.
func (s *Summary) addParts(parts []part) {
	offeredCount, groupCount, secondCount := 0, 0, 0
	for index := range parts {
		p := &parts[index]
		s.Check.AddDecision(p.Decision)
		s.ContractCount += p.ContractCount
		s.FeedRequestCount += p.FeedRequestCount
		for outcome, count := range p.OutcomeCounts {
			s.OutcomeCounts[outcome] += count
		}
		offeredCount += p.OfferedCount
		s.Steady.SettledCount += p.SettledCount
		s.Usage.addPart(&p.Usage)
		groupCount, secondCount = max(groupCount, len(p.CommitTimes)), max(secondCount, len(p.Seconds))
	}
	s.Passed, s.CPU = s.Check.Passed, s.CPU.divideBy(s.Steady.SettledCount)
	if seconds := (s.Steady.EndAt - s.Steady.StartAt).ToDuration().Seconds(); seconds > 0 {
		s.Steady.OfferedRate, s.Steady.SettledRate = roundTenths(float64(offeredCount)/seconds), roundTenths(float64(s.Steady.SettledCount)/seconds)
	}
	s.LongestCommitGaps = make([]trace.Time, groupCount)
	parallel.VisitIndexes(groupCount, 1, func(group int) {
		times := mergeDistributions(parts, func(p *part) distribution { return getOrZero(p.CommitTimes, group) })
		for position := 1; position < len(times); position++ {
			s.LongestCommitGaps[group] = max(s.LongestCommitGaps[group], times[position].Time-times[position-1].Time)
		}
	})
	s.addLatencies(parts, secondCount)
}

func (s *Summary) addLatencies(parts []part, secondCount int) {
	getPercentiles := func(get func(*part) distribution) Percentiles { return mergeDistributions(parts, get).getPercentiles() }
	all := &s.Latency
	for kind, target := range [latencyKindCount]*Percentiles{
		kindSettlement: &all.Settlement, kindUnaffected: &all.Unaffected, kindStart: &all.Start, kindProof: &all.Proof,
		kindArrival: &all.Arrival, kindOrdinary: &all.Ordinary, kindLoadStart: &all.LoadStart, kindRead: &all.Read,
	} {
		*target = getPercentiles(func(p *part) distribution { return p.Latencies[kind] })
	}
	for position := range s.Bursts {
		s.Bursts[position].Others = getPercentiles(func(p *part) distribution { return p.Bursts[position].Others })
		s.Bursts[position].Unaffected = getPercentiles(func(p *part) distribution { return p.Bursts[position].Unaffected })
	}
	s.Series = slices.Grow(s.Series, secondCount)[:secondCount]
	parallel.VisitIndexes(secondCount, 1, func(second int) {
		getP99 := func(kind latencyKind) trace.Time {
			return getPercentiles(func(p *part) distribution { return getOrZero(p.Seconds, second).Latencies[kind] }).P99
		}
		s.Series[second] = Second{Second: second, P99: getP99(kindSettlement), UnaffectedP99: getP99(kindUnaffected), StartP99: getP99(kindStart)}
		for index := range parts {
			s.Series[second].SettledCount += getOrZero(parts[index].Seconds, second).SettledCount
		}
	})
}

func getOrZero[Element any](elements []Element, index int) (element Element) {
	if index < len(elements) {
		return elements[index]
	}
	return element
}
