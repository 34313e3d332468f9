#include "textflag.h"

#define SYS_prctl 157
#define PR_SET_TIMERSLACK 29
#define SIGINFO_VALUE 24

// The kernel calls handleSignal with the siginfo_t in SI, and restores all registers afterwards.
TEXT handleSignal<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ SIGINFO_VALUE(SI), SI
	MOVQ $PR_SET_TIMERSLACK, DI
	MOVQ $SYS_prctl, AX
	SYSCALL
	RET

// func getSignalHandler() uintptr
TEXT ·getSignalHandler(SB), NOSPLIT, $0-8
	MOVQ $handleSignal<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET
