package intentmodel

// mutation removes one rule of the protocol.
type mutation string

const (
	// The owner grants an intent.
	answerPrecedesLog      mutation = "the answer precedes the log"
	leaderChoosesRefusal   mutation = "the leader chooses a refusal instead of Apply"
	answerIgnoresOpenReads mutation = "the answer's clock ignores the open reads"
	lateRequestIsGranted   mutation = "an ID below the floor is granted"
	requestOvertakesReset  mutation = "an ID above the window is granted"
	renewalResetsTimestamp mutation = "a renewal hides the intent from earlier waiters"

	// The home commits.
	reservationNeedsNoIntent mutation = "a reservation without a debit needs no intent"
	applyIgnoresFloor        mutation = "Apply commits under an ID below the floor"
	commitIgnoresAnswerClock mutation = "the commit ignores the answer's clock"
	debitIsUnchecked         mutation = "the home does not compare a debit with the reservation"
	timestampIsAlwaysShared  mutation = "all commits of an entry share the first timestamp"
	unequalTimestampsCombine mutation = "commits with different timestamps are combined"

	// Intents end.
	floorBypassesStream          mutation = "a floor travels outside the stream"
	floorOvertakesCommit         mutation = "a floor overtakes a deferred commit"
	floorEndsOnlyAnsweredIntents mutation = "a floor ends only the answered intents"
	newLeaderKeepsFloors         mutation = "a new leader does not reset the floors"

	// Refusals and unlocked reads wait.
	refusalIgnoresIntents  mutation = "a refusal ignores the intents"
	barrierOvertakesCommit mutation = "the answer to a barrier overtakes a deferred commit"

	// No credit overflows.
	intentIgnoresAmount    mutation = "a counter near the limit gets an intent"
	quotaIsIgnored         mutation = "the credits of a stream have no quota"
	floorRestoresQuota     mutation = "any floor restores the quota"
	creditIgnoresIntents   mutation = "a large credit does not wait for the end of the intents"
	renewalOvertakesCredit mutation = "intents are renewed while a large credit waits"

	// Shards move, and clusters are restored.
	drainingDoesNotPrepare  mutation = "finished transactions do not prepare before a move"
	drainingKeepsFloor      mutation = "a home keeps its intents in the source of a move"
	drainingKeyGetsIntent   mutation = "a moving key gets an intent"
	answerOutlivesMove      mutation = "an answer of the source counts for the target"
	moveDropsReservedAmount mutation = "a moved transaction forgets its reserved amount"
	cutIgnoresIntents       mutation = "a cut depends only on the streams"

	// A read is one snapshot.
	sampleExceedsTimestamp    mutation = "the timestamp may be below the sampled clock"
	deferredChunkKeepsClock   mutation = "a deferred chunk does not raise the clock"
	ownerClockIsNotLogged     mutation = "the owner replies before its logged clock has reached the timestamp"
	homeClockIsNotLogged      mutation = "the home answers before its logged clock has reached the timestamp"
	preparesAreListedOnce     mutation = "the prepares are listed only at the start of a pass"
	sharedQueryKeepsTimestamp mutation = "a shared query has the timestamp of its first read"
	viewPrecedesAnswer        mutation = "the view lacks messages that the answer omits"
	appliedCommitIsAdded      mutation = "a commit counts both in the view and in the answer"
	laterPassReusesAllAnswers mutation = "a later pass reuses an answer with a lower clock"
	repliesMayDiffer          mutation = "the coordinator accepts replies with different timestamps"

	// A read includes the commits that precede it.
	ownerSkipsLeadershipProof mutation = "the owner does not prove its leadership"
	homeSkipsLeadershipProof  mutation = "the home does not prove its leadership"
	readJoinsSentQuery        mutation = "a read shares a query that was sent before it began"
	secondPassIsSkipped       mutation = "an earlier commit above the timestamp causes no second pass"
	trimmedCommitsAreIgnored  mutation = "the commits that an answer omits cause no second pass"
	silentHomeKeepsTimestamp  mutation = "the commits of a dropped home cause no second pass"
)

func (m *model) mutates(rule mutation) bool { return m.mutation == rule }
