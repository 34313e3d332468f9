package replica

import "time"

// journal/moving-leadership.md has the measurements behind these values.
const (
	// Steal time s adds stealDelayScale * s / (1 - s) to the commit of an entry, and a late timer wakesPerEntry times its delay.
	stealDelayScale = 10 * time.Millisecond
	wakesPerEntry   = 4
	// normalWakeDelay is what the threads of a busy leader cause for each other.
	normalWakeDelay = 500 * time.Microsecond
	// A peer is charged more than it has measured, because it measures without a leader's load. On an overloaded machine,
	// the timers of one process can be several times as late as those of another.
	peerStealPercent, peerWakePercent = 150, 600
	// averageWeight gives the reported average a half-life of about 2 s, in ticks of statusInterval.
	averageWeight = 16
)

// processorDelay describes how long a replica's threads wait for a processor.
type processorDelay struct {
	stealPercent uint32
	// wakeDelay is zero until it is measured, and for a peer of an earlier release.
	wakeDelay time.Duration
}

func (d processorDelay) getStealDelay() time.Duration {
	percent := time.Duration(min(d.stealPercent, 99))
	return stealDelayScale * percent / (100 - percent)
}

func (d processorDelay) getTimerDelay() time.Duration {
	return wakesPerEntry * (d.wakeDelay - normalWakeDelay)
}

// estimateExcess returns by how much sooner each entry would at least commit if peer led instead, or zero.
func (d processorDelay) estimateExcess(peer processorDelay) time.Duration {
	peerStealDelay := peer.getStealDelay() * peerStealPercent / 100
	gain := d.getStealDelay() - max(peerStealDelay, peer.getTimerDelay())
	if peer.wakeDelay > 0 {
		gain = max(gain, d.getTimerDelay()-max(peerStealDelay, wakesPerEntry*peer.wakeDelay*peerWakePercent/100))
	}
	return max(0, gain)
}

func (d processorDelay) getMaximum(other processorDelay) processorDelay {
	return processorDelay{max(d.stealPercent, other.stealPercent), max(d.wakeDelay, other.wakeDelay)}
}

// processorAverage is a moving average. A machine that has been slow until a second ago is likely to be so again.
type processorAverage struct {
	// Both sums are averageWeight times the average.
	stealSum uint32
	wakeSum  time.Duration
}

func (a *processorAverage) addSample(sample processorDelay) {
	a.stealSum += sample.stealPercent - a.stealSum/averageWeight
	a.wakeSum += sample.wakeDelay - a.wakeSum/averageWeight
}

func (a *processorAverage) getAverage() processorDelay {
	return processorDelay{a.stealSum / averageWeight, a.wakeSum / averageWeight}
}
