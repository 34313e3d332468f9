package eventloop

import "time"

// sleeper is an alarm for which a goroutine can wait.
type sleeper struct {
	alarm  *alarm
	expiry chan struct{}
}

// idleSleepers spares Sleep the creation of an alarm.
var idleSleepers = make(chan sleeper, 16)

// Sleep is time.Sleep with the precision of a loop's timers.
func Sleep(delay time.Duration) {
	if delay <= 0 {
		return
	}
	var s sleeper
	select {
	case s = <-idleSleepers:
	default:
		expiry := make(chan struct{})
		created, err := newAlarm(func() { expiry <- struct{}{} })
		if err != nil {
			time.Sleep(delay)
			return
		}
		s = sleeper{created, expiry}
	}
	s.alarm.setDelay(delay)
	<-s.expiry
	select {
	case idleSleepers <- s:
	default:
		s.alarm.closeTimer()
	}
}
